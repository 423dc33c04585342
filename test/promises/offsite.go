package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/terntables/tern"
)

// This file keeps an off-site copy through the faults. A restored point is judged as one more read of every row.
const bucketAddr = clientsIP + ":9000"

// startBuckets serves one bucket for the off-site copy, and one for sorted files.
func startBuckets() {
	sh(`cd %s/disks; mkdir -p s3/far s3/near sidecar
		../versitygw --port %s --access "$AWS_ACCESS_KEY_ID" --secret "$AWS_SECRET_ACCESS_KEY" \
			--quiet --keep-alive posix --sidecar "$PWD/sidecar" "$PWD/s3" >%s/bucket.log 2>&1 &`,
		*work, bucketAddr, *outDir)
}

// auditBucket gives up on a run that was to keep sorted files in the bucket, and did not.
func auditBucket() {
	if files, _ := filepath.Glob(filepath.Join(*work, "disks/s3/near/check/*/*")); *bucket && len(files) < 10 {
		giveUp("the bucket has only %q", files)
	}
}

// startOffsite begins the copy. The function that it returns loses the site, and judges a new cluster made from the copy.
func startOffsite() (finish func()) {
	if !*offsite {
		return func() {}
	}
	must(46, "table", "create", stepsTable, "f:versions=1")
	insist("starting the off-site copy", func() error { // The short history has the copy collected all the time.
		return command("offsite", "start", "http://"+bucketAddr+"/far/check", "--every", "3s", "--history", "2m")
	})
	running, stop := context.WithCancel(context.Background())
	var restorer sync.WaitGroup
	restorer.Go(func() { writeSteps(running) })
	restorer.Go(func() {
		restorePoints(running, rowsTable, func(name string, began time.Duration) { audit(name, "point", began, now()) })
	})
	restorer.Go(func() {
		restorePoints(running, stepsTable, func(name string, _ time.Duration) {
			insist("scanning "+name, func() error { return auditSteps(anyClient(), name) })
		})
	})
	return func() {
		stop()
		restorer.Wait()
		strike(&fault{"the site is lost, and wakes", blackout, nil, 0, loseSite}, 0)
	}
}

// restorePoints keeps bringing back the newest point of a table, as another of the same cluster.
func restorePoints(running context.Context, table string, judge func(name string, began time.Duration)) {
	for rest(running, 8*time.Second) {
		name, began := fmt.Sprint("point-", serial.Add(1)), now()
		if command("offsite", "sync") != nil {
			count("waits for a point that failed")
			continue
		}
		if err := command("offsite", "restore", table, name, "--before", "2200-01-01T00:00:00Z"); err != nil {
			count("restores of a point that failed")
			log.Print("    ", err)
			continue
		}
		judge(name, began)
		administer("dropping "+name, tern.ErrNotFound, func(ctx context.Context, c *tern.Client) error { return c.DropTable(ctx, name) })
	}
}

var copyAndAge = regexp.MustCompile(`(?s)Copy +(\S+).*\nAge +([0-9.]+) s`)

// loseSite waits for no point. The new cluster must have all that was acknowledged before the age that the old one last showed.
func loseSite(*blow) {
	asked := now()
	status, err := output("offsite", "status")
	m := copyAndAge.FindStringSubmatch(status)
	if m == nil {
		broken(93, "the copy shows no point: %s %v", status, err)
		return
	}
	age, _ := time.ParseDuration(m[2] + "s")
	if count("ages of the copy", 93); age > time.Minute {
		broken(93, "the cluster is healthy, and its copy is old: %s", status)
	}
	covered := asked - age - 50*time.Millisecond // The age is rounded.
	cutPower(members("")...)
	lost := now()

	c, stop, err := foundFrom(m[1])
	defer stop()
	if err != nil {
		broken(95, "founding a cluster from the copy: %v; see new-site.log", err)
		return
	}
	defer c.Close()
	log.Printf("    the copy was %v old, and the new site served after %.1f s", age, (now() - lost).Seconds())
	if err := errors.Join(readWholeBy(c, rowsTable, "new site", covered, lost), auditFinalsBefore(c, covered), auditSteps(c, stepsTable)); err != nil {
		broken(95, "reading the new site: %v", err)
	}
}

// foundFrom starts a second cluster on the clients' machine, whose loopback is the run's own.
func foundFrom(url string) (_ *tern.Client, stop func(), _ error) {
	dir, path := filepath.Join(*work, "disks", "new-site"), filepath.Join(*outDir, "new-site.log")
	cmd := exec.Command(filepath.Join(*work, "tern"), "up", "--dir", dir, "--port", "0", "--from", url)
	out, err := os.Create(path)
	if err == nil {
		defer out.Close()
		cmd.Stdout, cmd.Stderr = out, out
		err = cmd.Start()
	}
	if err != nil {
		giveUp("%v", err)
	}
	stop = func() {
		_ = cmd.Process.Signal(syscall.SIGTERM)
		_ = cmd.Wait() // Its log has what went wrong.
	}
	var site struct{ Nodes []struct{ Role, Addr string } }
	if !within(2*time.Minute, func() bool {
		described, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
		return err == nil && json.Unmarshal(described, &site) == nil
	}) {
		return nil, stop, errors.New("it does not serve after two minutes")
	}
	var addrs []string
	for _, n := range site.Nodes {
		if n.Role == "master" {
			addrs = append(addrs, n.Addr)
		}
	}
	ctx, cancel := limited(patience)
	defer cancel()
	c, err := tern.Connect(ctx, addrs...)
	return c, stop, err
}

// auditFinalsBefore demands the final value of each row of "latest" that had it by then.
func auditFinalsBefore(c *tern.Client, covered time.Duration) error {
	ctx, cancel := limited(patience)
	defer cancel()
	found, err := scan(ctx, c.Table(latestTable), tern.All())
	if err != nil {
		return err
	}
	saw := map[string]string{}
	for _, row := range found {
		saw[row.key] = render(row.cells)
	}
	finals.Lock()
	due := slices.DeleteFunc(slices.Clone(finals.rows), func(r finalRow) bool { return r.Ended >= covered })
	finals.Unlock()
	for _, r := range due {
		count("final values read at the new site", 91, 95)
		if v := r.judge(saw[r.Row], now()); v != nil {
			broken(91, "at the new site: %s", v.detail)
		}
	}
	return nil
}
