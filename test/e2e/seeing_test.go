package e2e

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/app/local"
)

func read(t *testing.T, path string) string {
	data, err := os.ReadFile(path)
	must(t, err)
	return string(data)
}

// scrape returns the series of all nodes, without their values.
func (c *cluster) scrape() (series []string) {
	for _, n := range c.nodes {
		_, page := httpGet(n.HTTP, "/metrics")
		series = append(series, regexp.MustCompile(`(?m)^\w+(\{.*\})?`).FindAllString(page, -1)...)
	}
	return slices.Compact(slices.Sorted(slices.Values(series)))
}

func TestAlertsAndDocumentsNameTheMetricsThatExist(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir(), "--servers", "1")
	c.run("table create sentinel f --cut sentinel")
	c.run("put sentinel sentinel f:q=v")
	c.run("get sentinel sentinel")
	c.tern("put", "sentinel", "k", "none:q=v").fails()
	c.tern("table", "create", "sentinel", "f").fails()
	var series string
	eventually(t, "the leader has looked at the tablets and the storage nodes", func() bool {
		series = strings.Join(c.scrape(), "\n")
		return strings.Contains(series, "tern_cluster_tablets") && strings.Contains(series, "tern_cluster_unconfirmed_folder") &&
			strings.Contains(series, `tern_table_bytes{table="sentinel"}`)
	})
	if strings.Contains(regexp.MustCompile(`tern_table_\w+\{table="sentinel"\}`).ReplaceAllString(series, ""), "sentinel") {
		t.Errorf("a label names a key, or a table outside the tables' own metrics:\n%s", series)
	}
	contains(t, "the metrics", series, `tern_call_seconds_count{method="write"}`, `tern_call_errors_total{error="refused",method="create-table"}`)

	names := regexp.MustCompile(`\b(tern|etcd)_\w+`)
	have := names.FindAllString(series, -1)
	for _, name := range names.FindAllString(read(t, "../../deploy/alerts.yml"), -1) {
		// A cluster without TLS has no certificate. The tests of security see that metric, and test/ingest sees those of the bridges.
		elsewhere := name == "tern_certificate_expiry_timestamp_seconds" || strings.HasPrefix(name, "tern_ingest_") || slices.Contains(offsiteMetrics, name)
		if !slices.Contains(have, name) && !elsewhere {
			t.Errorf("an alert names %s, which no node has", name)
		}
	}
	manual := read(t, "../../docs/operating/monitoring.md")
	for _, name := range slices.Compact(have) {
		contains(t, "docs/operating/monitoring.md", manual, "`"+regexp.MustCompile(`_(bucket|sum|count)$`).ReplaceAllString(name, "")+"`")
	}
}

func TestBugAnErrorCounterFirstAppearsAtOne(t *testing.T) {
	r := newRig(t, local.Options{Servers: 1})
	for node, series := range map[string][]string{
		"master-1": {`tern_call_errors_total{error="refused",method="create-table"}`},
		"store-1":  {`tern_call_errors_total{error="failed",method="store.mend"}`},
		"server-1": {
			`tern_call_errors_total{error="failed",method="write"}`,
			`tern_call_errors_total{error="busy",method="read"}`,
			`tern_call_errors_total{error="elsewhere",method="reduce"}`,
			`tern_bigtable_call_errors_total{error="NotFound",method="ReadRows"}`,
			`tern_http_call_errors_total{error="not_found",method="rows"}`,
			`tern_http_call_errors_total{error="unknown",method="rows"}`,
		},
	} {
		_, metrics := httpGet(r.node(node).HTTP, "/metrics")
		for _, name := range series {
			equal(t, node+" has a zero for "+name, strings.Contains(metrics, name+" 0\n"), true)
		}
	}
}

func TestBugAScanThatIsLeftEarlyCountsAsFailed(t *testing.T) {
	r := newRig(t, local.Options{Servers: 1})
	r.write(20_000)
	for range 10 {
		r.must(r.peek(r.ctx))
	}
	var metrics string
	r.await("the scans have ended", func() error {
		_, metrics = httpGet(r.node("server-1").HTTP, "/metrics")
		if !regexp.MustCompile(`tern_call_seconds_count\{method="read"\} \d\d`).MatchString(metrics) {
			return errors.New("under ten have")
		}
		return nil
	})
	equal(t, "the failures", regexp.MustCompile(`error="failed",method="read"\} (\d+)`).FindStringSubmatch(metrics)[1], "0")
}

func TestStatusSaysWhatNeedsAPerson(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir(), "--servers", "2", "--stores", "4")
	says := func(phrases ...string) {
		eventually(t, "status says "+phrases[0], func() bool { return lacks(c.run("status"), phrases) == nil })
	}
	says("Nothing needs a person.", "2 servers", "4 of 4 storage nodes")
	c.kill("server-2")
	c.kill("store-4")
	says("NEEDS A PERSON", "server-2 died", "store-4 is down: start it again", "3 of 4 storage nodes")
	c.restart("store-4")
	server := start(t, c.dir, nil, append(c.node("server-2").Argv, "--log-format", "json")...)
	says("Nothing needs a person.", "2 servers")

	server.stops(os.Interrupt)
	for line := range strings.Lines(server.Stderr.String()) {
		var fields struct{ Time, Level, Msg, Node string }
		if json.Unmarshal([]byte(line), &fields) != nil || fields.Msg == "" || fields.Node != "server-2" {
			t.Errorf("a line of a log in JSON is %s", line)
		}
	}
	contains(t, "the log", server.Stderr.String(), `"event":"server"`)
}

func TestInspectPrintsFilesAndFindsDamage(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir(), "--servers", "1")
	c.run("table create t f --cut m")
	c.run(`put t a\x00 f:q=first --timestamp 5000`)
	c.run("put t z f:q=second")
	c.run("delete t gone")
	all := func(pattern string) (out string, largest []byte, name string) {
		files, _ := filepath.Glob(filepath.Join(c.node("store-1").Dir, "data", pattern))
		for _, file := range files {
			out += tern(t, "inspect", file).succeeds()
			if data := read(t, file); len(data) > len(largest) {
				largest, name = []byte(data), filepath.Base(file)
			}
		}
		return out, largest, name
	}
	for _, pattern := range []string{"*.log0", "*.sorted"} {
		c.run("check --wait 60s") // So that this node has its copies.
		out, data, name := all(pattern)
		contains(t, pattern, out, `put  a\x00  f:q  5000  first`, "second", "all sound")
		if pattern == "*.log0" {
			contains(t, pattern, out, "record 1 at 0", "delete-row  gone")
		}

		damaged := filepath.Join(t.TempDir(), name)
		for _, at := range []int{0, 30, len(data) / 2, len(data) - 40, len(data) - 1} {
			data[at] ^= 1
			must(t, os.WriteFile(damaged, data, 0o600))
			tern(t, "inspect", "--brief", damaged).fails()
			data[at] ^= 1
		}
		c.run("flush t")
	}
	tern(t, "inspect", c.file()).fails("is not named")
}
