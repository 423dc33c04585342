package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/s3/s3test"
)

// offsiteMetrics exist only while a copy runs.
var offsiteMetrics = []string{"tern_offsite_age_seconds", "tern_offsite_interval_seconds"}

func TestTheOffsiteRunbook(t *testing.T) {
	t.Parallel()
	bucket, dir := s3test.Start(t), t.TempDir()
	blocks := regexp.MustCompile("(?s)```bash\n(.*?)```").FindAllStringSubmatch(read(t, "../../docs/operating/offsite.md"), -1)
	if len(blocks) != 1 {
		t.Fatalf("the page has %d blocks to run", len(blocks))
	}
	path := t.TempDir()
	must(t, os.Symlink(binary(t), filepath.Join(path, "tern")))
	env := append(s3test.Env(), "BUCKET="+bucket.URL+"/far", "PATH="+path+string(os.PathListSeparator)+os.Getenv("PATH"))
	drill := start(t, dir, env, "bash", "-euxo", "pipefail", "-c", `trap 'kill $site 2>/dev/null || true' EXIT`+"\n"+blocks[0][1])
	printed := drill.succeeds()

	contains(t, "the drill", printed, "Restored ", "The old cluster took Bigtable calls for tern-", "no longer needs")
	rows := read(t, filepath.Join(dir, "after.jsonl"))
	equal(t, "the number of rows", strings.Count(rows, "\n"), 100_000)
	contains(t, "the last write", rows, `"42"`)
	requireNoSecret(t, printed+drill.Stderr.String(), bucket.Dir, filepath.Join(dir, "new-site"))
}

func requireNoSecret(t *testing.T, printed string, dirs ...string) {
	if strings.Contains(printed, s3test.Secret) {
		t.Error("the secret key was printed")
	}
	for _, dir := range dirs {
		must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() && strings.Contains(read(t, path), s3test.Secret) {
				t.Errorf("%s has the secret key", path)
			}
			return err
		}))
	}
}

type offsiteStatus struct {
	URL     string
	Running bool
	AgeS    *float64      `json:"age_s"`
	History time.Duration `json:"history_ns"`
	Problem string
	Pins    []string
}

func (c *cluster) offsite() offsiteStatus {
	return decode[offsiteStatus](c.t, c.run("offsite status --json"))
}

func TestOffsiteCommands(t *testing.T) {
	t.Parallel()
	bucket := s3test.Start(t)
	c := upWith(t, s3test.Env(), t.TempDir(), "--servers", "2")
	withKeys := func(args ...string) *process {
		return start(t, t.TempDir(), s3test.Env(), append([]string{binary(t)}, args...)...)
	}
	contains(t, "the status without a copy", c.run("offsite status --json"), `"age_s"`, "null")
	c.tern("offsite", "sync").fails("no off-site copy")
	c.tern("offsite", "release").fails("not founded from")
	c.tern("offsite", "start", "/a/folder").fails("names no bucket")
	c.tern("offsite", "start", bucket.URL+"-none").fails("must exist")
	c.tern("offsite", "start", bucket.URL, "--every", "1ms").fails("cannot take a point every")
	c.tern("offsite", "restore", "t", "u", "--before", "2027-01-08 09:00").fails("zone")
	withSecret := c.tern("offsite", "start", strings.Replace(bucket.URL, "//", "//id:"+s3test.Secret+"@", 1))
	withSecret.fails("must be plain")
	withKeys("up", "--port", "0", "--dir", t.TempDir(), "--from", bucket.URL).fails("no cluster has been founded", "no complete point")

	c.run("table create t f --cut m")
	c.run("put t a f:q=flushed")
	c.run("flush t")
	c.run("put t z f:q=logged")
	want := c.run("scan t")
	c.run("offsite start %s --history 2h", bucket.URL)
	c.run("offsite sync")
	mistake := time.Now().UTC().Format(time.RFC3339Nano)
	url := c.offsite().URL
	contains(t, "the metrics", strings.Join(c.scrape(), "\n"), offsiteMetrics...)
	contains(t, "the manual", read(t, "../../docs/operating/monitoring.md"), offsiteMetrics...)
	withKeys("up", "--port", "0", "--dir", t.TempDir(), "--from", bucket.URL).fails("holds these copies", url)

	c.run("delete t a")
	c.run("offsite stop")
	c.run("offsite start %s --every 1s", bucket.URL)
	if s := c.offsite(); s.URL != url || s.History != 2*time.Hour || !s.Running {
		t.Errorf("the copy was resumed as %+v", s)
	}
	c.run("offsite sync")
	c.tern("offsite", "restore", "t", "t", "--before", mistake).fails("already exists")
	c.run("offsite restore t undone --before %s", mistake)
	equal(t, "the restored table", c.run("scan undone"), want)

	drill := upWith(t, s3test.Env(), t.TempDir(), "--servers", "1", "--from", url, "--before", mistake)
	equal(t, "the new cluster's table", drill.run("scan t"), want)
	drill.up.stops(os.Interrupt)
	withKeys("up", "--port", "0", "--dir", drill.dir, "--from", url+"x").fails("founded earlier")
	eventually(t, "the old cluster reports the pin", func() bool { return len(c.offsite().Pins) == 1 })
	c.run("offsite unpin %s", c.offsite().Pins[0])

	bucket.Set(s3test.Drop)
	eventually(t, "the status says that the bucket is away", func() bool { return c.offsite().Problem != "" })
	c.run("put t b f:q=meanwhile")
	bucket.Set(nil)
	c.run("offsite sync")

	early := bucket.Files("")
	c.run("compact t")
	c.run("compact undone")
	c.run("offsite start %s --history 1s", url)
	eventually(t, "the early objects have been collected", func() bool {
		for path := range bucket.Files("") {
			if _, old := early[path]; old && filepath.Base(path) != "probe" {
				return false
			}
		}
		return true
	})
	c.run("offsite start %s --history 1h", url)
	c.run("offsite sync")
	c.run("offsite restore t latest --before %s", time.Now().UTC().Format(time.RFC3339Nano))
	equal(t, "the table after a collection", c.run("scan latest"), c.run("scan t"))
	requireNoSecret(t, withSecret.Stderr.String()+c.run("offsite status")+c.run("status --json"), filepath.Join(c.dir, "logs"))
}

// Both clusters have TLS, and keep their sorted files in a bucket. The new one is started by hand, as one on several machines is.
func TestInitFoundsASecureClusterFromAnOffsiteCopy(t *testing.T) {
	t.Parallel()
	bucket := s3test.Start(t)
	old := upWith(t, s3test.Env(), t.TempDir(), "--servers", "1", "--secure", "--bucket", bucket.URL+"/near")
	old.run("instance add fleet")
	old.run("table create t f")
	old.run("put t a f:q=flushed")
	old.run("flush t")
	old.run("put t z f:q=logged")
	old.run("offsite start %s/far", bucket.URL)
	old.run("offsite sync")
	want, url := old.run("scan t"), old.offsite().URL
	old.up.stops(os.Interrupt)
	must(t, os.RemoveAll(filepath.Join(bucket.Dir, "near")))

	master, certs := testkit.Addr(t), filepath.Join(old.dir, "certs")
	run := func(args ...string) *process {
		return start(t, t.TempDir(), s3test.Env(), slices.Concat([]string{binary(t)}, args, []string{"--certs", filepath.Join(certs, "localhost")})...)
	}
	node := func(role, name string, args ...string) {
		run(append([]string{role, "--name", name, "--listen", testkit.Addr(t), "--http", testkit.Addr(t)}, args...)...)
	}
	etcd := testkit.Addr(t)
	run("master", "--name", "m", "--dir", "data", "--listen", master, "--http", testkit.Addr(t), "--bucket", bucket.URL+"/new",
		"--etcd-listen", etcd, "--peer-listen", testkit.Addr(t))
	for _, name := range []string{"a", "b", "c"} {
		node("store", name, "--etcd", etcd, "--dir", "data", "--domain", name)
	}
	node("server", "s", "--etcd", etcd, "--bigtable", testkit.Addr(t))
	run("init", "--masters", master, "--from", url+"x").fails("no cluster has been founded")
	contains(t, "init", run("init", "--masters", master, "--from", url, "--adopt-instances").succeeds(), "Restored 1 tablet", "fleet, tern-", "this one does too")

	withOldToken := func(command string) *process {
		return tern(t, append(strings.Fields(command), "--masters", master, "--ca", filepath.Join(certs, "ca.crt"), "--token-file", filepath.Join(old.dir, "admin.token"))...)
	}
	equal(t, "the table", withOldToken("scan t").succeeds(), want)
	contains(t, "the instances", withOldToken("instance list").succeeds(), "fleet")
	eventually(t, "the old copy is released", func() bool { return withOldToken("offsite release").exitCode() == 0 })
	must(t, os.RemoveAll(filepath.Join(bucket.Dir, "far")))
	withOldToken("check --wait 60s").succeeds()
	equal(t, "the table without the old copy", withOldToken("scan t").succeeds(), want)
}
