// Check strikes a cluster under load, and judges what its clients were told against the list of promises. See README.md.
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

var (
	work        = flag.String("work", "", "the folder with the programs and the disks")
	outDir      = flag.String("out", "", "the folder for the record and the logs")
	seed        = flag.Uint64("seed", 1, "decides the order of the faults, and their victims")
	length      = flag.Duration("for", 0, "how long to deal faults; 0 deals each once")
	only        = flag.String("only", "", "deal only the faults whose names match this pattern")
	parts       = flag.String("parts", "127", "the digits of the parts whose faults are dealt: some of 1 and 2, or some of 3 to 6; and then 7 or not")
	secure      = flag.Bool("tls", false, "use TLS and a token, in parts 4 to 6")
	offsite     = flag.Bool("offsite", false, "keep an off-site copy, and restore it")
	bucket      = flag.Bool("bucket", false, "keep the sorted files in a bucket")
	bridges     = flag.Bool("bridges", false, "publish readings to MQTT bridges")
	quotas      = flag.Bool("quotas", false, "keep filling a table to its size limit")
	streams     = flag.Bool("streams", false, "follow a change stream")
	oldProgram  = flag.String("old", "", "the program of an earlier version, for part 4")
	rate        = flag.Int("rate", 20000, "readings a second of test/outside; 0 leaves it out")
	serverFlags = flag.String("server-flags", "", "more flags for the servers")
	serverCount = flag.Int("servers", 4, "how many servers there are")
	settings    = flag.String("settings", "", "flags for tern settings")
)

func main() {
	flag.Parse()
	verdicts, err1 := os.Create(filepath.Join(*outDir, "verdict.txt"))
	zip, err2 := os.Create(filepath.Join(*outDir, "record.jsonl.gz"))
	pattern, err3 := regexp.Compile(*only)
	if err := errors.Join(err1, err2, err3); err != nil {
		log.Print("NO VERDICT: ", err)
		os.Exit(3)
	}
	go keepRecord(zip)
	ledger.report = io.MultiWriter(os.Stdout, verdicts)
	log.SetOutput(ledger.report)
	log.SetFlags(log.Ltime | log.Lmicroseconds | log.LUTC)
	log.Printf("seed %d, parts %s, TLS %v, only %q, rate %d, servers %q, settings %q; times in the record count from %s",
		*seed, *parts, *secure, *only, *rate, *serverFlags, *settings, clock(0))
	if !regexp.MustCompile(map[bool]string{false: `^([12]*|[3-6]+)7?$`, true: `^[456]+7?$`}[*secure]).MatchString(*parts) {
		giveUp("parts 1 and 2 have one cluster, and parts 3 to 6 another. Only parts 4 to 6 can have TLS")
	}
	chosen := func(byPart ...[]*fault) (some []*fault) {
		for i, part := range byPart {
			if strings.Contains(*parts, fmt.Sprint(i+1)) {
				some = append(some, part...)
			}
		}
		return slices.DeleteFunc(some, func(f *fault) bool { return !pattern.MatchString(f.name) })
	}

	if layOut(); *offsite || *bucket {
		startBuckets()
	}
	found()
	connect()
	createTables()
	settle()
	must(46, append([]string{"settings"}, strings.Fields(*settings)...)...)
	enableStreams()
	endStreams := startStreams()
	running, stop := context.WithCancel(context.Background())
	var load sync.WaitGroup
	for _, job := range []func(context.Context){
		visitRows, auditRows, backUpRows, writeTall, writeWide, readSeries, changeAge, cycleTables, newcomers,
		reshape, overwriteRows, auditLatestRows, stampInBulk, overwriteDrafts, writeMeters, reduceMeters, watchFences,
	} {
		load.Go(func() { job(running) })
	}
	endOutside := startOutside()
	watchCalm(12)
	endOffsite, endBridges, endQuota := startOffsite(), startBridges(), startQuota()

	dice, round := rand.New(rand.NewPCG(*seed, 0)), chosen(faults, knownFaults, clockFaults, diskFaults, addressFaults, slices.Concat(relayFaults, journalFaults), loadFaults)
	for until := now() + *length; len(round) > 0; {
		dice.Shuffle(len(round), func(i, j int) { round[i], round[j] = round[j], round[i] })
		for _, f := range round {
			if (*length == 0 || now() < until) && !toldToStop() {
				strike(f, dice.Uint64())
			}
		}
		if now() >= until || toldToStop() {
			break
		}
	}
	strike(faults[slices.IndexFunc(faults, func(f *fault) bool { return f.name == "power cut of all" })], 0)
	endOutside()
	endStreams()
	endOffsite()
	endBridges()
	endQuota()
	for _, f := range chosen(lastFaults, lastKnownFaults, lastClockFaults) {
		if !toldToStop() {
			auditAll()
			strike(f, dice.Uint64())
		}
	}
	stop()
	load.Wait()
	auditAll()
	awaitSound()
	auditBucket()
	conclude()
}

// toldToStop reports whether somebody needs the verdict before all faults have been dealt.
func toldToStop() bool {
	_, err := os.Stat(filepath.Join(*outDir, "stop"))
	return err == nil
}

func auditAll() {
	audit(rowsTable, "audit", 0, 0)
	auditLatest()
	for _, s := range allSeries {
		insist("reading "+s.name, s.read)
	}
}

// The promises that each violation of test/outside breaks.
var outsideKinds = map[string][]int{
	"missing-row": {1, 3, 5}, "not-linearizable": {3, 15}, "undecided": {3}, "torn-row": {4}, "garbled-row": {18}, "misordered-row": {5},
	"repeated-row": {5}, "invented-row": {5}, "refused-write-applied": {12}, "wrong-error": {7}, "dropped-row-is-back": {26},
	"wrong-table": {28}, "never-done": {46},
}

// startOutside runs the project's own check on the cluster. The function that it returns ends that, and takes over its verdict.
func startOutside() (finish func()) {
	if *rate == 0 {
		return func() {}
	}
	cmd := exec.Command(filepath.Join(*work, "outside"), "-seed", fmt.Sprint(*seed), "-for", (*length + 40*time.Minute).String(),
		"-rate", fmt.Sprint(*rate), "-devices", "1000", "-age", "120h", "-faults", filepath.Join(*outDir, "faults.txt"),
		"-masters", joined(nodes[1:5], (*node).addr), "-bigtable", joined(members("server"), (*node).gateway))
	if *secure {
		cmd.Args = append(cmd.Args, "-ca", certsOf("ca.crt"), "-token-file", tokenFile())
	}
	file, err1 := os.Create(filepath.Join(*outDir, "outside.log"))
	pipe, err2 := cmd.StdoutPipe()
	cmd.Stderr = file
	if err := errors.Join(err1, err2, cmd.Start()); err != nil {
		giveUp("%v", err)
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		kind := regexp.MustCompile(`VIOLATION at \S+ (?:\S+: )??([a-z]+(?:-[a-z]+)+|undecided): `)
		for lines := bufio.NewScanner(io.TeeReader(pipe, file)); lines.Scan(); {
			line := lines.Text()
			switch _, from, late := strings.Cut(line, "OVER THE LIMIT from "); {
			case strings.Contains(line, "VIOLATION"):
				v := violation{p(7), now(), "test/outside: " + line}
				if m := kind.FindStringSubmatch(line); m != nil && outsideKinds[m[1]] != nil {
					v.promises = outsideKinds[m[1]]
				}
				report(v)
			case late:
				v := violation{p(10), now(), "test/outside (waits of row, batch, scan, checker): " + line}
				if strings.Contains(line, "packets") {
					v.promises = p(41)
				} else if strings.Fields(line)[1] == stall {
					v.promises = p(40)
				}
				began, _ := time.Parse("15:04:05.000", from)
				zero, _ := time.Parse("15:04:05.000", clock(0))
				v.at = (began.Sub(zero)+24*time.Hour)%(24*time.Hour) + time.Second
				v.detail += slowRequestsAt(v.at)
				report(v)
			case strings.HasPrefix(line, "The longest stall"), strings.HasPrefix(line, "The longest outage"), strings.HasPrefix(line, "seed "):
				log.Print("test/outside: ", line)
			}
		}
	}()
	return func() {
		_ = cmd.Process.Signal(syscall.SIGUSR1)
		<-done
		if _ = cmd.Wait(); cmd.ProcessState.ExitCode() < 0 || cmd.ProcessState.ExitCode() > 2 {
			judgeRows()
			giveUp("test/outside ended with %v: see outside.log", cmd.ProcessState)
		}
	}
}

func sleep(seconds float64) { time.Sleep(time.Duration(seconds * float64(time.Second))) }

// rest waits, and reports whether the load still runs.
func rest(running context.Context, d time.Duration) bool {
	select {
	case <-running.Done():
	case <-time.After(d):
	}
	return running.Err() == nil
}

func within(limit time.Duration, done func() bool) bool {
	for until := now() + limit; !done(); time.Sleep(50 * time.Millisecond) {
		if now() > until {
			return false
		}
	}
	return true
}

// together runs job(0) up to job(n-1) at once.
func together(n int, job func(i int)) {
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() { job(i) })
	}
	all.Wait()
}

func pick[T any](from ...T) T { return from[rand.IntN(len(from))] }
