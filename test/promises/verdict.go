package main

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// The promises of docs/developing/promises.md that a run can put to the test.
var promises = map[int]string{
	1: "acknowledged writes survive", 2: "they are on two machines", 3: "reads see them", 4: "rows are atomic", 5: "scans are exact",
	6: "fencing", 7: "no wrong answer", 10: "recovery in 60 s", 12: "refused is never applied", 13: "unknown is at most once",
	14: "errors are refused or unknown", 15: "conditional writes", 16: "aggregates", 17: "deletes", 18: "versions", 19: "filters and row sets",
	20: "order in batches and bulk writers", 21: "calls end with their contexts", 23: "Bigtable's codes", 25: "ScanCells", 26: "drops of rows",
	27: "repeated drops", 28: "the truth about tables", 29: "changes of families", 30: "backups", 33: "imports", 34: "no early expiry",
	35: "expired cells go in time", 36: "servers' timestamps", 37: "wrong clocks", 38: "the lag is shown and ended",
	40: "no stall over 1 s", 41: "nor when packets are lost",
	42: "without a leader or a quorum", 43: "partial cuts", 44: "new clients", 45: "no errors from restarts and drains",
	46: "no crash or hang", 47: "one lost disk", 48: "stores on empty folders", 49: "disks that hang, fail or fill", 50: "a full cluster",
	53: "a master catches up", 54: "old and empty masters", 55: "init", 56: "a replaced master", 57: "recover-master",
	58: "replacing masters", 60: "drains", 63: "earlier versions are refused", 73: "commands and the status", 74: "what is gone stays gone",
	75: "abandoned attempts undo nothing", 76: "no read waits for the time", 77: "disks replaced in turn", 78: "copied folders",
	79: "new addresses, names and paths", 80: "instances", 81: "protected tables",
	82: "relayed writes", 83: "a lost relay costs under 1 s", 84: "journals", 87: "a server that keeps stalling",
	88: "reductions", 89: "the HTTP API", 277: "overload", 273: "broken connections", 275: "a long lease is waited out",
	91: "a point has what was acknowledged", 92: "its rows are as they once were", 93: "the copy's age", 95: "a new site from the copy", 98: "carried log records",
	85: "bridges", 101: "a table's size limit", 271: "change streams",
}

var ledger = struct {
	sync.Mutex
	counts    map[string]int
	exercised map[int]bool
	breaches  map[int]map[string]int // By promise and fault.
	printed   map[string]int
	blows     []*blow
	report    io.Writer
}{counts: map[string]int{}, exercised: map[int]bool{}, breaches: map[int]map[string]int{}, printed: map[string]int{}}

// All times count from origin, on this process's monotonic clock.
var origin = time.Now()

func now() time.Duration            { return time.Since(origin) }
func clock(at time.Duration) string { return origin.Add(at).UTC().Format("15:04:05.000") }

func text(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

// lines goes to keepRecord, so that no caller waits for the file. A nil line ends the record.
var lines, recordKept = make(chan []byte, 1<<16), make(chan struct{})

// record adds a line to record.jsonl.gz.
func record(kind string, what any) {
	line, _ := json.Marshal(map[string]any{"At": clock(now()), kind: what})
	lines <- append(line, '\n')
}

func keepRecord(file io.Writer) {
	zip, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	for line := <-lines; line != nil; line = <-lines {
		_, _ = zip.Write(line)
	}
	_ = zip.Close()
	close(recordKept)
}

func exit(status int) {
	lines <- nil
	<-recordKept
	os.Exit(status)
}

// count notes that something was done, and that it tested these promises.
func count(what string, tested ...int) {
	ledger.Lock()
	defer ledger.Unlock()
	ledger.counts[what]++
	for _, promise := range tested {
		ledger.exercised[promise] = true
	}
}

// A violation breaks its promises. A lost write or a wrong answer also breaks what was promised of the last fault before it.
type violation struct {
	promises []int
	at       time.Duration
	detail   string
}

func broken(promise int, format string, args ...any) {
	report(violation{p(promise), now(), fmt.Sprintf(format, args...)})
}

func report(v violation) {
	record("violation", fmt.Sprint(v.promises, " ", v.detail))
	ledger.Lock()
	defer ledger.Unlock()
	during, more := "the start", []int(nil)
	for _, b := range ledger.blows {
		if b.began <= v.at {
			during, more = b.name, b.promises
		}
	}
	all := slices.Clone(v.promises)
	for _, promise := range more {
		ofData, ofAccident := promise == 2 || promise == 6 || promise == 37, promise >= 47 && promise <= 60 || promise >= 77
		if first := v.promises[0]; (first == 1 || first == 3) && (ofData || ofAccident) || first == 7 && ofAccident {
			all = append(all, promise)
		}
	}
	for _, promise := range p(82, 84, 98) { // Any write may have gone through a relay or a journal.
		if ledger.exercised[promise] && slices.Contains(p(1, 3, 12, 13, 75), v.promises[0]) {
			all = append(all, promise)
		}
	}
	for _, promise := range all {
		if ledger.breaches[promise] == nil {
			ledger.breaches[promise] = map[string]int{}
		}
		ledger.breaches[promise][during]++
	}
	kind := fmt.Sprint(v.promises, during)
	if ledger.printed[kind]++; ledger.printed[kind] <= 3 {
		log.Printf("BROKEN %v at %s (%s): %.1500s", v.promises, clock(v.at), during, v.detail)
	}
}

func begin(b *blow) {
	record("fault", b.name)
	ledger.Lock()
	defer ledger.Unlock()
	ledger.blows = append(ledger.blows, b)
}

func lastBlowBegan() time.Duration {
	ledger.Lock()
	defer ledger.Unlock()
	if len(ledger.blows) == 0 {
		return 0
	}
	return ledger.blows[len(ledger.blows)-1].began
}

// finish adds a blow to the file of faults, by which test/outside judges the waits.
func finish(b *blow, ended time.Duration, words string) {
	count("faults", b.promises...)
	ledger.Lock()
	b.ended = now()
	ledger.Unlock()
	f, err := os.OpenFile(filepath.Join(*outDir, "faults.txt"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		giveUp("%v", err)
	}
	defer f.Close()
	fmt.Fprintf(f, "%.3f %.3f %s %s\n", float64(origin.Add(b.began).UnixMilli())/1e3, (ended - b.began).Seconds(), b.limit, words)
}

// calm reports whether no fault has been under way since ten seconds before that time.
func calm(since time.Duration) bool {
	ledger.Lock()
	defer ledger.Unlock()
	return !slices.ContainsFunc(ledger.blows, func(b *blow) bool { return b.ended == 0 || b.ended+10*time.Second > since })
}

// graceful reports whether a restart or a drain is under way, and began before that time.
func graceful(since time.Duration) bool {
	ledger.Lock()
	defer ledger.Unlock()
	return slices.ContainsFunc(ledger.blows, func(b *blow) bool { return b.ended == 0 && b.began < since && slices.Contains(b.promises, 45) })
}

// allFilled reports whether a fault that fills every storage node has been under way since that time.
func allFilled(since time.Duration) bool {
	ledger.Lock()
	defer ledger.Unlock()
	return slices.ContainsFunc(ledger.blows, func(b *blow) bool {
		return (b.ended == 0 || b.ended > since) && (strings.HasPrefix(b.name, "all stores are full") || strings.HasPrefix(b.name, "B54 "))
	})
}

var concluding sync.Mutex

// conclude prints the verdicts and exits: with 1 for a broken promise, or with 2 if only a limit of seconds was passed.
func conclude() {
	concluding.Lock()
	exit(verdict())
}

// verdict leaves the ledger locked, so that nothing is reported after it.
func verdict() int {
	judgeRows()
	judgeLogs()
	ledger.Lock()
	out, status := ledger.report, 0
	for _, what := range slices.Sorted(maps.Keys(ledger.counts)) {
		fmt.Fprintf(out, "%10d %s\n", ledger.counts[what], what)
	}
	var all []string
	for _, promise := range slices.Sorted(maps.Keys(promises)) {
		verdict, where := "not exercised", ""
		if breaches := ledger.breaches[promise]; breaches != nil {
			verdict, where = "BROKEN", mostOf(breaches)
			all = append(all, fmt.Sprint("P", promise))
			if !slices.Contains(p(35, 40, 41, 83), promise) {
				status = 1
			} else if status == 0 {
				status = 2
			}
		} else if ledger.exercised[promise] {
			verdict = "held"
		}
		fmt.Fprintf(out, "P%-3d %-13s %-36s %s\n", promise, verdict, promises[promise], where)
	}
	fmt.Fprintf(out, "VERDICT: seed %d, %.0f s, %d faults, %d promises broken %v\n", *seed, now().Seconds(), len(ledger.blows), len(all), all)
	return status
}

// mostOf names the faults after which a promise was broken most often.
func mostOf(breaches map[string]int) string {
	var parts []string
	for _, name := range slices.SortedFunc(maps.Keys(breaches), func(a, b string) int { return breaches[b] - breaches[a] }) {
		parts = append(parts, fmt.Sprint(breaches[name], " after ", strconv.Quote(name)))
	}
	if len(parts) > 3 {
		parts = append(parts[:3], fmt.Sprint("and after ", len(parts)-3, " more faults"))
	}
	return strings.Join(parts, ", ")
}

func giveUp(format string, args ...any) {
	log.Printf("NO VERDICT: "+format, args...)
	exit(3)
}
