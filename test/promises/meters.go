package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/terntables/tern"
)

// This file judges counts, latest rows and series as it would scans. "meters" is like "tall", but each device has a reading in every tick,
// and its value is a power of two that follows from the tick. So a bucket's sum tells exactly which readings it holds.
const (
	metersTable    = "meters"
	metersPath     = "projects/p/instances/i/tables/" + metersTable
	meterSeries    = 12
	tick           = 25 * time.Millisecond
	ticksPerBucket = 32
	meterBucket    = ticksPerBucket * tick
)

func meters() []*series { return allSeries[tallSeries+wideSeries:] }

func timeOf(ts tern.Timestamp) time.Duration {
	return time.Duration(int64(ts)-originMicros) * time.Microsecond
}

func meterValue(stamp time.Duration) []byte {
	return strconv.AppendUint(nil, 1<<(int64(stampOf(stamp))/tick.Microseconds()%ticksPerBucket), 10)
}

// writeMeters sends each tick's readings at once. They are few for each server, so relays take them.
func writeMeters(running context.Context) {
	var sends sync.WaitGroup
	defer sends.Wait()
	for last := -never; rest(running, tick); {
		stamp := timeOf(stampOf(now()) / tern.Timestamp(tick.Microseconds()) * tern.Timestamp(tick.Microseconds()))
		if stamp == last {
			continue
		}
		last = stamp
		var number int
		for _, s := range meters() {
			number, _ = s.send(now(), stamp, 0)
		}
		sends.Go(func() {
			via := pick("Write", "Write", "Write", "HTTP", "MutateRow")
			_ = call(via, min(someLimit(), 10*time.Second), func(ctx context.Context) error {
				for i, err := range sendMeters(ctx, via, stamp) {
					meters()[i].answer(number, fateOf("a reading by "+via, err))
				}
				return nil
			})
		})
	}
}

func sendMeters(ctx context.Context, via string, stamp time.Duration) []error {
	errs, ts, value := make([]error, meterSeries), stampOf(stamp), meterValue(stamp)
	switch via {
	case "HTTP":
		var rows []webRow
		for _, s := range meters() {
			rows = append(rows, webRow{escape(s.key(stamp)), []webCell{{"r", "v", int64(ts), string(value)}}})
		}
		return anyServer().postRows(ctx, metersTable, rows)
	case "MutateRow": // One gateway gets them together, and may merge them.
		gateway := pick(gateways...)
		together(meterSeries, func(i int) {
			put := &pb.Mutation_SetCell{FamilyName: "r", ColumnQualifier: []byte("v"), TimestampMicros: int64(ts), Value: value}
			_, err := gateway.MutateRow(ctx, &pb.MutateRowRequest{TableName: metersPath, RowKey: meters()[i].key(stamp),
				Mutations: []*pb.Mutation{{Mutation: &pb.Mutation_SetCell_{SetCell: put}}}})
			errs[i] = fromStatus(err)
		})
		count("bursts of MutateRow at one gateway", 23)
		return errs
	}
	var batch tern.Batch
	for _, s := range meters() {
		batch.Put(s.key(stamp), "r", []byte("v"), ts, value)
	}
	return slotsOf(anyClient().Table(metersTable).Write(ctx, &batch), meterSeries)
}

// sighted names the reading that has a timestamp, or none by -1.
func (s *series) sighted(stamp time.Duration) sighting {
	s.mu.Lock()
	defer s.mu.Unlock()
	number, there := slices.BinarySearchFunc(s.readings, stamp, func(r reading, stamp time.Duration) int { return int(r.stamp - stamp) })
	if !there {
		number = -1
	}
	return sighting{number, stamp}
}

func (s *series) sightedCell(ts tern.Timestamp, value []byte) sighting {
	one := s.sighted(timeOf(ts))
	if string(value) != string(meterValue(one.stamp)) {
		one.number = -1
	}
	return one
}

// stampsIn returns the readings that a bucket holds. No set of readings fits one that has counted any twice.
func stampsIn(b tern.Bucket) (stamps []time.Duration, _ error) {
	total := b.Mean * float64(b.Count)
	sum := uint64(math.Round(total))
	if sum == 0 || sum>>ticksPerBucket != 0 || math.Abs(total-float64(sum)) > 0.01 || int64(bits.OnesCount64(sum)) != b.Count || b.NotNumbers != 0 ||
		b.Min != float64(sum&-sum) || b.Max != math.Ldexp(1, bits.Len64(sum)-1) || int64(b.Start)%meterBucket.Microseconds() != 0 {
		return nil, fmt.Errorf("no readings give the bucket %+v", b)
	}
	for ; sum != 0; sum &= sum - 1 {
		stamps = append(stamps, timeOf(b.Start)+time.Duration(bits.TrailingZeros64(sum))*tick)
	}
	return stamps, nil
}

// countBounds returns how many readings a scan of these timestamps must have found, and how many it may.
func (s *series) countBounds(began, ended, from, until time.Duration, lapses lapses) (least, most int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	overdue := began - longAge - lateBy - lapses.lag(began)
	for _, r := range s.readings {
		if r.stamp < from || r.stamp >= until || r.fate == refused || r.gone != 0 || r.sent > ended || lapses.agesFrom(r.stamp) < overdue {
			continue
		}
		if most++; (r.seen || r.fate == acked && r.answered < began) && !r.doubtful && r.stamp+longAge-earlyBy > ended {
			least++
		}
	}
	return least, most
}

// A question is one reduction of one device's readings from some time on.
type question struct {
	Name, Kind, Via string
	From, Until     time.Duration // Only a count has an end.
	Began, Ended    time.Duration
	Rows            int64         `json:",omitempty"`
	Buckets         []tern.Bucket `json:",omitempty"`
	Latest          []tern.Cell   `json:",omitempty"`
}

func (q *question) askNatively(ctx context.Context) error {
	table, prefix := anyClient().Table(metersTable), []byte(q.Name)
	switch q.Kind {
	case "count":
		var err error
		if s := (series{name: q.Name}); rand.IntN(2) == 0 {
			q.Rows, err = table.Count(ctx, tern.Range(s.key(q.From), s.key(q.Until)))
		} else {
			q.Rows, err = table.Count(ctx, tern.Prefix(prefix), tern.Where(tern.Between(stampOf(q.From), stampOf(q.Until))))
		}
		return err
	case "latest":
		rows, err := table.Latest(ctx, [][]byte{[]byte(pick(meters()...).name), prefix}, pick(tern.Once(), tern.Where(tern.InFamily("r"))))
		if err == nil {
			q.Latest = rows[1].Cells
			q.checkKey(rows[1].Key)
		}
		return err
	}
	sums, err := table.Series(ctx, tern.Prefix(prefix), tern.SeriesQuery{Family: "r", Qualifier: []byte("v"), Bucket: meterBucket, From: stampOf(q.From)})
	if q.Buckets = sums.Buckets; sums.NotNumbers != 0 || err != nil && len(sums.Buckets) > 0 {
		broken(88, "a series of %s has %d buckets, %d cells that are no number, and the error %v", q.Name, len(sums.Buckets), sums.NotNumbers, err)
	}
	return err
}

// checkKey is needed because all devices have the same values.
func (q *question) checkKey(key []byte) {
	if s := (series{name: q.Name}); len(q.Latest) > 1 || len(q.Latest) == 1 && !slices.Equal(key, s.key(timeOf(q.Latest[0].Timestamp))) {
		broken(88, "the latest row of %s is %q, with %v", q.Name, key, q.Latest)
	}
}

func (q *question) askOverHTTP(ctx context.Context) error {
	query := url.Values{"prefix": {q.Name}, "from": {fmt.Sprint(int64(stampOf(q.From)))}}
	switch q.Kind {
	case "count":
		query.Set("to", fmt.Sprint(int64(stampOf(q.Until))))
		lines, err := getLines[struct{ Rows int64 }](ctx, metersTable, q.Kind, query)
		for _, line := range lines {
			q.Rows += line.Rows
		}
		return err
	case "latest":
		rows, err := getLines[webRow](ctx, metersTable, q.Kind, query)
		for _, row := range rows {
			for _, c := range row.Cells {
				q.Latest = append(q.Latest, tern.Cell{Timestamp: tern.Timestamp(c.Timestamp), Value: unescape(c.Value)})
			}
			q.checkKey(unescape(row.Key))
		}
		return err
	}
	query.Set("column", "r:v")
	query.Set("bucket", meterBucket.String())
	lines, err := getLines[struct {
		Time           time.Time
		Count          int64
		Min, Mean, Max float64
	}](ctx, metersTable, q.Kind, query)
	for _, b := range lines {
		q.Buckets = append(q.Buckets, tern.Bucket{Start: tern.At(b.Time), Count: b.Count, Min: b.Min, Mean: b.Mean, Max: b.Max})
	}
	return err
}

// judgeAnswer holds a reduction to what a scan at the same time could have found.
func (s *series) judgeAnswer(q question, lapses lapses) (found []violation) {
	object := func(err error) []violation {
		return []violation{{p(88), q.Ended, fmt.Sprintf("%s of %s by %s, from %s: %v", q.Kind, s.name, q.Via, clock(q.Began), err)}}
	}
	var saw []sighting
	switch q.Kind {
	case "count":
		if least, most := s.countBounds(q.Began, q.Ended, q.From, q.Until, lapses); q.Rows < least || q.Rows > most {
			return object(fmt.Errorf("%d rows from %s to %s, and not %d to %d", q.Rows, clock(q.From), clock(q.Until), least, most))
		}
		return nil
	case "latest": // It says that there is nothing after it.
		for _, c := range q.Latest {
			saw, q.From = append(saw, s.sightedCell(c.Timestamp, c.Value)), timeOf(c.Timestamp)
		}
	}
	for i, b := range q.Buckets {
		stamps, err := stampsIn(b)
		if i > 0 && b.Start <= q.Buckets[i-1].Start {
			err = errors.New("its buckets are out of order")
		}
		if err != nil {
			return object(err)
		}
		for _, stamp := range stamps {
			saw = append(saw, s.sighted(stamp))
		}
	}
	for _, v := range s.judge(q.Began, q.Ended, q.From, saw, lapses) {
		if v.promises[0] != 35 {
			v.promises = append(v.promises, 88)
		}
		found = append(found, violation{v.promises, v.at, q.Kind + " by " + q.Via + ": " + v.detail})
	}
	return found
}

func (s *series) reduce() {
	s.reader.Lock()
	defer s.reader.Unlock()
	q := question{Name: s.name, Kind: pick("count", "latest", "series"), Via: pick("Go", "Go", "HTTP"), From: -time.Hour, Until: day, Began: now()}
	if q.Kind != "latest" && rand.IntN(2) == 0 {
		q.From = (now() - rand.N(longAge)).Truncate(time.Microsecond)
		q.Until = (q.From + tick + rand.N(longAge/2)).Truncate(time.Microsecond)
	}
	err := call(q.Kind, someLimit(), map[string]func(context.Context) error{"Go": q.askNatively, "HTTP": q.askOverHTTP}[q.Via])
	blameless(q.Kind+" by "+q.Via, err)
	if q.Ended = now(); err != nil {
		return
	}
	record("question", q)
	for _, v := range s.judgeAnswer(q, lapsesSoFar()) {
		report(v)
	}
	count("reductions: "+q.Kind+" by "+q.Via, 88)
}

func reduceMeters(running context.Context) {
	together(meterSeries, func(i int) {
		for rest(running, rand.N(time.Second)) {
			meters()[i].reduce()
		}
	})
}
