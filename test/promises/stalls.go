package main

import (
	"cmp"
	"fmt"
	"os"
	"regexp"
	"slices"
	"time"
)

var slowRequest = regexp.MustCompile(`(?m)^time=(\S+) .*msg="slow request".* (request=.* took=(\S+) .*)$`)

// slowRequestsAt returns the longest three that the servers have logged, of those under way in the second before some time.
func slowRequestsAt(at time.Duration) (said string) {
	type request struct {
		took time.Duration
		line string
	}
	var slow []request
	for _, n := range allServers() {
		log, _ := os.ReadFile(n.logFile())
		for _, m := range slowRequest.FindAllStringSubmatch(string(log), -1) {
			logged, _ := time.Parse(time.RFC3339, m[1])
			took, _ := time.ParseDuration(m[3])
			if ended := logged.Sub(origin); ended > at-time.Second && ended-took < at {
				slow = append(slow, request{took, fmt.Sprintf("\n    %s until %s: %s", n, clock(ended), m[2])})
			}
		}
	}
	slices.SortFunc(slow, func(a, b request) int { return cmp.Compare(b.took, a.took) })
	for _, r := range slow[:min(3, len(slow))] {
		said += r.line
	}
	return cmp.Or(said, "\n    no server logged a slow request")
}
