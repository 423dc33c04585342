package main

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
)

func TestReductions(t *testing.T) {
	const s = time.Second
	width := tern.Timestamp(meterBucket.Microseconds())
	start := stampOf(100*s) / width * width
	bucket := func(values ...float64) question {
		var sum float64
		for _, v := range values {
			sum += v
		}
		return question{Kind: "series", Buckets: []tern.Bucket{{Start: start, Count: int64(len(values)), Min: slices.Min(values), Mean: sum / float64(len(values)), Max: slices.Max(values)}}}
	}
	latest := func(number int64, value string) question {
		return question{Kind: "latest", Latest: []tern.Cell{{Timestamp: start + tern.Timestamp(number*tick.Microseconds()), Value: []byte(value)}}}
	}
	rows := func(n int64) question { return question{Kind: "count", Rows: n} }
	for name, c := range map[string]struct {
		broken  int
		after   time.Duration
		dropped bool
		answer  question
	}{
		"a series is right":                  {0, s, false, bucket(1, 2, 4)},
		"it has the unknown reading":         {0, s, false, bucket(1, 2, 4, 16)},
		"it skips one":                       {88, s, false, bucket(1, 4)},
		"it counts one twice":                {88, s, false, bucket(1, 2, 2, 4)},
		"it counts one twice, and skips one": {88, s, false, bucket(1, 1, 4)},
		"it has the refused one":             {12, s, false, bucket(1, 2, 4, 8)},
		"it has expired ones":                {35, 70 * s, false, bucket(1, 2, 4)},
		"it has dropped ones":                {26, s, true, bucket(1, 2, 4)},
		"the latest is right":                {0, s, false, latest(2, "4")},
		"it is the unknown one":              {0, s, false, latest(4, "16")},
		"it is stale":                        {88, s, false, latest(1, "2")},
		"it has another's value":             {88, s, false, latest(2, "2")},
		"there is none":                      {88, s, false, question{Kind: "latest"}},
		"there is none any more":             {0, 70 * s, false, question{Kind: "latest"}},
		"a count is right":                   {0, s, false, rows(3)},
		"it is right with the unknown one":   {0, s, false, rows(4)},
		"it is short":                        {88, s, false, rows(2)},
		"it is over":                         {88, s, false, rows(5)},
		"it counts an expired row":           {88, 70 * s, false, rows(1)},
		"it counts dropped rows":             {88, s, true, rows(2)},
	} {
		meter := &series{table: metersTable}
		for i, told := range []fate{acked, acked, acked, refused, unknown} {
			stamp := timeOf(start) + time.Duration(i)*tick
			meter.readings = append(meter.readings, reading{sent: stamp, answered: stamp + tick, stamp: stamp, fate: told})
		}
		q, at := c.answer, timeOf(start)+c.after
		if q.Until, q.Began, q.Ended = day, at, at; c.dropped {
			meter.wasDropped(at, at, acked)
		}
		if found := meter.judgeAnswer(q, nil); (found == nil) != (c.broken == 0) || found != nil && !slices.Contains(found[0].promises, c.broken) {
			t.Errorf("%s: got %v, want P%d", name, found, c.broken)
		}
	}
}

func TestAnswersOverHTTP(t *testing.T) {
	for answer, c := range map[string]struct {
		status int
		want   [2]error
	}{
		`{"rows":2}`:             {200, [2]error{}},
		`connection reset`:       {0, [2]error{tern.ErrUnknown, tern.ErrUnknown}},
		`{"code":"unavailable"}`: {503, [2]error{tern.ErrRefused, tern.ErrRefused}},
		`404 page not found`:     {404, [2]error{tern.ErrInvalid, tern.ErrInvalid}},
		`{"code":"unknown","failed":[{"line":2,"code":"unknown"}]}`: {502, [2]error{nil, tern.ErrUnknown}},
	} {
		for i, err := range fromProblem(c.status, []byte(answer), 2) {
			if !errors.Is(err, c.want[i]) {
				t.Errorf("%s: row %d was told %v, want %v", answer, i, err, c.want[i])
			}
		}
	}
}
