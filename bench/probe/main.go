// Probe records what a machine does by itself while a benchmark runs on it: bare round trips, bare syncs, its stalls,
// its busy cores by role, and what its threads wait for. It shares no code with Tern.
//
//	probe [flags] HOST...             prints a line for each second, until it is killed. It must run on every HOST.
//	probe -result FILE RECORD...      prints the result of `tern bench scale`, with those lines summed up for each phase.
package main

import (
	"encoding/json"
	"flag"
	"log"
	"os"
	"time"
)

// second is what one machine saw in about a second.
type second struct {
	End     time.Time `json:"end"`
	Seconds float64   `json:"s"`
	// Micros has the time of each trial, by its kind. Only stalls of a millisecond or more are there.
	Micros map[string][]int64 `json:"us"`
	// CPU has CPU seconds by role, and for the whole machine by the names of machineTicks.
	CPU map[string]float64 `json:"cpu"`
	// Resident has the bytes of each role's largest process.
	Resident map[string]int64 `json:"rss"`
	// TCP has the segments sent, those sent again, and the connections made.
	TCP map[string]int64 `json:"tcp"`
	// Waited has the microseconds in which some thread waited for "cpu", "io" or "memory".
	Waited map[string]int64 `json:"waited_us"`
	// Moved has the bytes that were "sent" and "written".
	Moved map[string]int64 `json:"bytes"`
}

func main() {
	listen := flag.String("listen", "", "the address to answer on (default: all)")
	dir := flag.String("dir", "", "a folder on the storage nodes' disk (default: time no syncs)")
	network := flag.String("network", "", "the name of the process that carries this machine's traffic, if one does")
	fan := flag.Bool("fan", false, "also time round trips to all hosts at once, 50 a second; for one machine that has little else to do")
	result := flag.String("result", "", "a file whose last line is the result of tern bench scale")
	flag.Parse()
	out := json.NewEncoder(os.Stdout)
	if *result != "" {
		check(out.Encode(must(annotate(*result, flag.Args()))))
		return
	}
	var t trials
	t.start(*listen, *dir, flag.Args())
	if *fan {
		go t.fan(flag.Args(), time.Second/50)
	}
	last := readCounters(*network)
	for range time.Tick(time.Second) {
		now := readCounters(*network)
		s := now.since(last)
		s.Micros, last = t.take(), now
		check(out.Encode(s))
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
