package main

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func kindOf(err error) string {
	if v, ok := errors.AsType[*violation](err); ok {
		return v.kind
	}
	return ""
}

// later returns a time that is after all earlier ones, on the coarsest clock too.
func later() time.Duration {
	time.Sleep(time.Millisecond)
	defer time.Sleep(time.Millisecond)
	return now()
}

// The readings of device 7 in a test's ledger. 0 and 1 are acknowledged, and 6 has not been sent.
const (
	device                                                  = 7
	wasRefused, wasUnknown, ackedAlone, underWay, neverSent = 2, 3, 4, 5, 6
)

func testLedger(t *testing.T) *ledger {
	l := newLedger(1, batchRows, 8)
	for n, fates := range []map[int]fate{nil, nil, {device: refused}, {device: unknown}, {device + 1: refused}} {
		l.send(0, n)
		if err := l.settle(0, n, fates); err != nil {
			t.Fatal(err)
		}
	}
	l.send(0, underWay)
	return l
}

func (l *ledger) scanNow() *scan {
	return &scan{ledger: l, span: span{device, device + 1, 0, 7}, began: later(), cutoff: forever}
}

// answer has a scan return these readings.
func (s *scan) answer(readings ...int) error {
	for _, n := range readings {
		if err := s.row(key(nil, device, n), millis(n)*1000, s.value(new([80]byte), device, n)); err != nil {
			return err
		}
	}
	return s.end()
}

func TestForgedScansAreCaught(t *testing.T) {
	for name, c := range map[string]struct {
		rows []int
		want string
	}{
		"the least that is right":      {[]int{0, 1, ackedAlone}, ""},
		"the most that is right":       {[]int{0, 1, wasUnknown, ackedAlone, underWay}, ""},
		"the first row lost":           {[]int{1, ackedAlone}, "missing-row"},
		"a middle row lost":            {[]int{0, ackedAlone}, "missing-row"},
		"a half-refused batch's lost":  {[]int{0, 1}, "missing-row"},
		"nothing":                      {nil, "missing-row"},
		"a duplicate":                  {[]int{0, 1, 1, ackedAlone}, "repeated-row"},
		"a refused write":              {[]int{0, 1, wasRefused, ackedAlone}, "refused-write-applied"},
		"a row that nobody sent":       {[]int{0, 1, ackedAlone, neverSent}, "invented-row"},
		"a row from beyond the bounds": {[]int{0, 1, ackedAlone, 7}, "invented-row"},
	} {
		for _, reverse := range []bool{false, true} {
			s, rows := testLedger(t).scanNow(), slices.Clone(c.rows)
			if s.reverse = reverse; reverse {
				slices.Reverse(rows)
			}
			if err := s.answer(rows...); kindOf(err) != c.want {
				t.Errorf("%s, reversed %t: got %v, want %q", name, reverse, err, c.want)
			}
		}
	}
}

func TestForgeriesThatNeedMoreThanOneAnswer(t *testing.T) {
	for name, c := range map[string]struct {
		forge func(l *ledger) error
		want  string
	}{
		"disorder": {func(l *ledger) error { return l.scanNow().answer(0, 1, ackedAlone, wasUnknown) }, "misordered-row"},
		"another row's value": {func(l *ledger) error {
			return l.scanNow().row(key(nil, device, 0), millis(0)*1000, l.value(new([80]byte), device, 1))
		}, "garbled-row"},
		"an unknown write that comes and goes": {func(l *ledger) error {
			return errors.Join(l.scanNow().answer(0, 1, wasUnknown, ackedAlone), l.scanNow().answer(0, 1, ackedAlone))
		}, "missing-row"},
		"a write that is read and then refused": {func(l *ledger) error {
			return errors.Join(l.scanNow().answer(0, 1, ackedAlone, underWay), l.settle(0, underWay, map[int]fate{device: refused}))
		}, "refused-write-applied"},
		"a write acknowledged during the scan": {func(l *ledger) error {
			s := l.scanNow()
			return errors.Join(l.settle(0, underWay, nil), s.answer(0, 1, ackedAlone))
		}, ""},
		"a stale scan": {func(l *ledger) error {
			return errors.Join(l.settle(0, underWay, nil), l.scanNow().answer(0, 1, ackedAlone))
		}, "missing-row"},
		"a backup with a later write": {func(l *ledger) error {
			s := l.scanNow()
			s.cutoff = later()
			l.send(0, neverSent)
			return s.answer(0, 1, ackedAlone, neverSent)
		}, "invented-row"},
		"an audit that lacks the next device": {func(l *ledger) error {
			s := l.scanNow()
			s.deviceEnd++
			return s.answer(0, 1, ackedAlone)
		}, "missing-row"},
	} {
		if err := c.forge(testLedger(t)); kindOf(err) != c.want {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
}

func TestForgedHistoriesAreCaught(t *testing.T) {
	read := func(s state) call { return call{verb: get, got: s} }
	for name, c := range map[string]struct {
		calls []call // One after another.
		right bool
	}{
		"an unknown write that lands late":  {[]call{{verb: put, arg: 1, fate: unknown}, read(state{}), read(state{tag: 1})}, true},
		"an unknown write that never does":  {[]call{{verb: add, arg: 1, fate: unknown}, read(state{})}, true},
		"a swap":                            {[]call{{verb: put, arg: 1}, {verb: swap, expect: 1, arg: 2, swapped: true}, read(state{tag: 2})}, true},
		"a lost write":                      {[]call{{verb: put, arg: 1}, read(state{})}, false},
		"a stale read":                      {[]call{{verb: put, arg: 1}, {verb: put, arg: 2}, read(state{tag: 1}), read(state{tag: 2})}, false},
		"a refused write applied":           {[]call{{verb: put, arg: 1, fate: refused}, read(state{tag: 1})}, false},
		"an addition counted twice":         {[]call{{verb: add, arg: 3}, read(state{sum: 6})}, false},
		"an unknown increment twice":        {[]call{{verb: increment, arg: 3, fate: unknown}, read(state{count: 6})}, false},
		"an increment that misses another":  {[]call{{verb: increment, arg: 3, got: state{count: 3}}, {verb: increment, arg: 4, got: state{count: 4}}}, false},
		"an append that returns too little": {[]call{{verb: extend, arg: 1}}, false},
		"two swaps that both win":           {[]call{{verb: put, arg: 1}, {verb: swap, expect: 1, arg: 2, swapped: true}, {verb: swap, expect: 1, arg: 3, swapped: true}}, false},
		"a deleted row that is back":        {[]call{{verb: put, arg: 1}, {verb: remove}, read(state{tag: 1})}, false},
	} {
		h := new(history)
		for i, op := range c.calls {
			op.began, op.ended = time.Duration(2*i+1), time.Duration(2*i+2)
			h.record(&op)
		}
		if err := h.judge(); (err == nil) != c.right {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestTornRowsAreCaught(t *testing.T) {
	for want, cells := range map[string][]column{
		"":            {{"a:tag", number(1)}, {"b:tag", number(1)}},
		"torn-row":    {{"a:tag", number(1)}, {"b:tag", number(2)}},
		"garbled-row": {{"a:count", number(1)}, {"a:count", number(2)}},
	} {
		if _, err := stateOf(cells); kindOf(err) != want {
			t.Errorf("%v: got %v, want %q", cells, err, want)
		}
	}
}

func TestErrorsAreReadAsTheDocumentsSay(t *testing.T) {
	notApplied, err := status.New(codes.Unavailable, "").WithDetails(&errdetails.ErrorInfo{Domain: "tern", Reason: "NOT_APPLIED"})
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		err   error
		fate  fate
		wrong int
	}{
		{fromGoogle(nil), acked, 0},
		{fromGoogle(status.Error(codes.Aborted, "")), refused, 0},
		{fromGoogle(notApplied.Err()), refused, 0},
		{fromGoogle(status.Error(codes.Unavailable, "")), unknown, 0},
		{fromGoogle(status.Error(codes.NotFound, "")), refused, 1},
		{errors.New("neither"), unknown, 1},
		{errors.Join(tern.ErrRefused, tern.ErrUnknown), unknown, 1},
	} {
		var v verdict
		if got := v.fateOf(c.err); got != c.fate || v.violations() != c.wrong {
			t.Errorf("%v: %v, with %d violations", c.err, got, v.violations())
		}
	}
}

func TestWaitsAreHeldToTheRightLimit(t *testing.T) {
	const s = time.Second
	text := fault{100 * s, 110 * s, recovery, "kill"}.line() + fault{200 * s, 210 * s, stall, "pause"}.line() + fault{300 * s, 400 * s, blackout, "cut"}.line()
	faults, err := parseFaults(text)
	if err != nil {
		t.Fatal(err)
	}
	for want, all := range map[string][]wait{
		"[]":                   {{"row", 100 * s, 130 * s}, {"scan", 129 * s, 140 * s}, {"row", 205 * s, 206 * s}, {"row", 300 * s, 450 * s}, {ownDelay, s, 9 * s}},
		"[(before any fault)]": {{"batch", s, 3 * s}},
		"[kill]":               {{"row", 100 * s, 161 * s}},
		"[(calm after kill)]":  {{"row", 100 * s, 130 * s}, {"row", 131 * s, 133 * s}},
		"[pause]":              {{"row", 205 * s, 207 * s}},
		"[cut]":                {{"row", 300 * s, 461 * s}},
	} {
		var late []string
		for _, toll := range blame(faults, all) {
			if toll.overLimit() {
				late = append(late, toll.what)
			}
		}
		if got := fmt.Sprint(late); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
