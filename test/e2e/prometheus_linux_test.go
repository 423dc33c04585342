package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/common/model"

	"github.com/terntables/tern/internal/base/testkit"
)

const shippedAlerts = "../../deploy/alerts.yml"

// shorten keeps the order of durations, and leaves even the shortest longer than a busy machine's hiccups.
func shorten(d time.Duration) time.Duration { return 10*time.Second + d/60 }

// shortenRules changes nothing but durations of a minute or more: those with a unit, and the limits on a metric of seconds.
func shortenRules(t *testing.T, rules string) string {
	rules = regexp.MustCompile(`\b\d+[mh]\b`).ReplaceAllStringFunc(rules, func(text string) string {
		d, err := time.ParseDuration(text)
		must(t, err)
		return model.Duration(shorten(d)).String()
	})
	limit := regexp.MustCompile(`(_seconds [<>+] )(\d+)\b`)
	return limit.ReplaceAllStringFunc(rules, func(text string) string {
		parts := limit.FindStringSubmatch(text)
		d, err := time.ParseDuration(parts[2] + "s")
		if must(t, err); d < time.Minute {
			return text
		}
		return parts[1] + strconv.Itoa(int(shorten(d).Seconds()))
	})
}

// installed finds a program in a folder or on the path. Without it the test is skipped, unless .ci/run has just installed it.
func installed(t *testing.T, dir, name string) string {
	dir, err := filepath.Abs(dir)
	must(t, err)
	path, err := exec.LookPath(filepath.Join(dir, name))
	if err != nil {
		path, err = exec.LookPath(name)
	}
	if err != nil && os.Getenv("TERN_INSTALLED") == "" {
		t.Skipf("%v: run '.ci/run alerts'", err)
	}
	must(t, err)
	return path
}

// prometheus is a real one, which scrapes a rig and evaluates the shipped rules, shortened.
type prometheus struct {
	t         *testing.T
	rig       *rig
	server    *process
	dir, addr string
	targets   map[string][]string // By job.
}

func startPrometheus(t *testing.T, program string, r *rig) *prometheus {
	p := &prometheus{t: t, rig: r, dir: filepath.Join(r.Dir, "prometheus"), addr: testkit.Addr(t), targets: map[string][]string{}}
	must(t, os.Mkdir(p.dir, 0o700))
	secure := ""
	if r.CA != "" {
		secure = fmt.Sprintf(", scheme: https, tls_config: {ca_file: %q}, authorization: {credentials_file: %q}", r.CA, r.TokenFile)
	}
	p.save("alerts.yml", nil)
	p.save("prometheus.yml", fmt.Appendf(nil, `
global: {scrape_interval: 3s, evaluation_interval: 1s}
rule_files: [alerts.yml]
scrape_configs:
  - {job_name: tern, file_sd_configs: [{files: [tern.json], refresh_interval: 1s}]%s}
  - {job_name: tern-ingest, file_sd_configs: [{files: [tern-ingest.json], refresh_interval: 1s}]}
`, secure))
	for _, n := range r.Nodes {
		p.add("tern", n.HTTP)
	}
	p.server = start(t, p.dir, []string{"GOMAXPROCS=2"}, program, "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+p.addr)
	eventually(t, "Prometheus is ready", func() bool {
		if !p.server.Running() {
			t.Fatalf("Prometheus ended:\n%s", &p.server.Stderr)
		}
		status, _ := httpGet(p.addr, "/-/ready")
		return status == 200
	})
	return p
}

// loadRules first waits for a scrape, which Prometheus may put off for longer than a shortened rule waits for a leader.
func (p *prometheus) loadRules() {
	p.awaitScrapes(1)
	p.save("alerts.yml", []byte(shortenRules(p.t, read(p.t, shippedAlerts))))
	must(p.t, p.server.Cmd.Process.Signal(syscall.SIGHUP))
	eventually(p.t, "the rules are loaded", func() bool { return len(p.rules()) > 0 })
}

type ruleState struct {
	Name, State, Health string
	LastEvaluation      time.Time
}

func (p *prometheus) rules() (all []ruleState) {
	type group struct{ Rules []ruleState }
	_, body := httpGet(p.addr, "/api/v1/rules")
	for _, g := range decode[struct{ Data struct{ Groups []group } }](p.t, body).Data.Groups {
		all = append(all, g.Rules...)
	}
	return all
}

func (p *prometheus) awaitScrapes(ofEach int) {
	p.t.Helper()
	p.await(fmt.Sprintf("count(up == 1 and sum_over_time(up[1h]) >= %d) == %d", ofEach, len(p.targets["tern"])+len(p.targets["tern-ingest"])))
}

func (p *prometheus) save(name string, content []byte) {
	draft := filepath.Join(p.dir, "draft")
	must(p.t, os.WriteFile(draft, content, 0o600))
	must(p.t, os.Rename(draft, filepath.Join(p.dir, name)))
}

func (p *prometheus) setTargets(job string, addrs []string) {
	p.targets[job] = addrs
	list, err := json.Marshal([]map[string][]string{{"targets": addrs}})
	must(p.t, err)
	p.save(job+".json", list)
}

func (p *prometheus) add(job, addr string) { p.setTargets(job, append(p.targets[job], addr)) }

func (p *prometheus) remove(job, addr string) {
	p.setTargets(job, slices.DeleteFunc(p.targets[job], func(target string) bool { return target == addr }))
	p.await(fmt.Sprintf("absent(up{instance=%q})", addr))
}

func (p *prometheus) query(expr string) model.Vector {
	p.t.Helper()
	status, body := httpGet(p.addr, "/api/v1/query?query="+url.QueryEscape(expr))
	if status != 200 {
		p.t.Fatalf("%s: %d %s", expr, status, body)
	}
	return decode[struct{ Data struct{ Result model.Vector } }](p.t, body).Data.Result
}

// await waits until a query has a result.
func (p *prometheus) await(expr string) {
	p.t.Helper()
	p.rig.await("Prometheus has "+expr, func() error {
		if len(p.query(expr)) > 0 {
			return nil
		}
		time.Sleep(time.Second) // Nothing changes before the next evaluation.
		return fmt.Errorf("its alerts are:\n%v", p.query("ALERTS"))
	})
}

// awaitQuiet waits until every target has samples enough for a rate, and then until no alert is even pending. None may have fired.
func (p *prometheus) awaitQuiet() {
	p.t.Helper()
	p.awaitScrapes(2)
	scraped := time.Now()
	p.rig.await("every rule is inactive", func() (err error) {
		time.Sleep(time.Second)
		for _, r := range p.rules() {
			if r.State != "inactive" || r.Health != "ok" || r.LastEvaluation.Before(scraped) {
				err = errors.Join(err, fmt.Errorf("%+v", r))
			}
		}
		if fired := p.query(`count_over_time(ALERTS{alertstate="firing"}[1h])`); len(fired) > 0 {
			p.t.Fatalf("with no fault, these have fired for so many seconds:\n%v", fired)
		}
		return err
	})
}
