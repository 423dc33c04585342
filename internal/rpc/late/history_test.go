package late

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

type server struct {
	t       *testing.T
	guard   *Guard
	queue   Queue
	history History
}

func newServer(t *testing.T) *server { return &server{t: t, guard: &Guard{began: time.Now()}} }

// write returns the place that it was given, or zero if it was applied.
func (s *server) write(validity Validity, rows ...Row) time.Duration {
	time.Sleep(time.Microsecond)
	turn, err := s.queue.Await(s.t.Context(), s.guard, &validity, rows, time.Minute)
	if err != nil {
		s.t.Fatal(err)
	}
	defer turn.Leave()
	return PlaceOf(s.history.Add(turn, rows))
}

// The model remembers every write. A history may refuse more only for what it has forgotten.
func TestAHistoryRefusesWhatAModelDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type write struct {
			sender uint64
			row    Row
			made   time.Duration
		}
		var all []write
		s, random := newServer(t), rand.New(rand.NewPCG(1, 2))
		for range 5000 {
			time.Sleep(time.Duration(random.IntN(4000)) * time.Millisecond)
			w, age := write{sender: random.Uint64N(3), row: Row(random.IntN(8)) << 20}, time.Duration(random.IntN(40_000))*time.Millisecond
			wanted, late := max(s.guard.Elapsed()-age, LongAgo), false
			for _, earlier := range all {
				late = late || earlier.row == w.row && earlier.sender != w.sender && earlier.made > wanted
			}
			refused := s.write(Validity{Sender: w.sender, Wanted: wanted}, w.row) != 0
			if late && !refused || refused && !late && age < (generations-1)*generationLife-time.Second {
				t.Fatalf("a write that is %v old: late is %v, and refused is %v", age, late, refused)
			}
			if !refused {
				w.made = s.guard.Elapsed()
				all = append(all, w)
			}
			time.Sleep(minHold)
		}
		if time.Sleep(time.Second); s.queue.rows != 0 || len(s.queue.byRow)+len(s.queue.byTime) != 0 {
			t.Error("places are left")
		}
	})
}

func TestAFloodOfOtherRowsLetsNoLateWriteInAndKeepsNoLiveOneOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, rows, next := newServer(t), make([]Row, 1000), rand.New(rand.NewPCG(1, 2))
		flood := func() {
			for range generations * manySlots / len(rows) {
				for i := range rows {
					rows[i] = Row(next.Uint64())
				}
				s.write(Validity{Sender: 1}, rows...)
			}
		}
		s.write(Validity{Sender: 1}, 0)
		flood()
		place := s.write(Validity{Sender: 2, Wanted: LongAgo}, 0)
		if place == 0 {
			t.Fatal("the late write was applied")
		}
		flood()
		if s.write(Validity{Sender: 2, Wanted: place, Place: place}, 0) != 0 {
			t.Error("it was refused again")
		}
	})
}

func TestBugABusyServerRefusesWritesThatConflictWithNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, rows, next := newServer(t), make([]Row, 1000), rand.New(rand.NewPCG(1, 2))
		for second := range 3 {
			time.Sleep(time.Millisecond)
			sent := s.guard.Elapsed()
			for range 1000 {
				for i := range rows {
					rows[i] = Row(next.Uint64())
				}
				time.Sleep(time.Millisecond)
				s.write(Validity{Sender: 1}, rows...)
			}
			if s.write(Validity{Sender: 2, Wanted: sent}, Row(next.Uint64())) != 0 {
				testkit.KnownBug(t, 517)("in second %d, a write that had waited for a million other rows was refused", second)
			}
		}
		for range generations {
			time.Sleep(generationLife)
			s.write(Validity{Sender: 1}, 0)
		}
		if n := len(s.history.generations); n > generations {
			t.Errorf("a server that is quiet again keeps %d generations", n)
		}
	})
}

// A call may have more rows than a generation, and a generation may end because its rows have had too many writers.
func TestAHistoryRemembersRowsAcrossGenerations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, rows, random := newServer(t), make([]Row, manySlots), rand.New(rand.NewPCG(1, 2))
		for i := range rows {
			rows[i] = Row(random.Uint64())
		}
		s.write(Validity{Sender: 1}, rows...)
		between := s.guard.Elapsed()
		for _, row := range rows[:maxWriters+100] {
			s.write(Validity{Sender: 2}, row)
		}
		for i, row := range rows {
			other := Row(random.Uint64())
			if !s.history.writtenSince(LongAgo, 2, []Row{row}) || s.history.writtenSince(LongAgo, 2, []Row{other}) ||
				s.history.writtenSince(between, 3, []Row{row}) != (i < maxWriters+100) {
				t.Fatalf("it is wrong about row %d", i)
			}
		}
	})
}

func BenchmarkHistory(b *testing.B) {
	var h History
	rows, turn := make([]Row, 1000), &Turn{sender: 1, made: 1}
	for b.Loop() {
		for i := range rows {
			rows[i] = Row(testkit.Dice.Uint64())
		}
		_ = h.Add(turn, rows)
	}
}

// The sender of a very slow write may have died. Others wait for its place for maxFirm, and then it cannot land over them.
func TestASlowWritersPlaceYieldsToAnotherSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServer(t)
		time.Sleep(time.Minute)
		s.write(Validity{Sender: 1}, 0, 1)
		slow := Validity{Sender: 2, Wanted: LongAgo, Name: Name{Until: time.Hour}}
		slow.Place = s.write(slow, 0, 1)
		slow.Wanted = slow.Place
		time.Sleep(maxFirm - time.Second)
		if _, err := s.queue.Await(t.Context(), s.guard, &Validity{Sender: 1}, []Row{1}, time.Second); err == nil {
			t.Error("the place was not kept")
		}
		began := time.Now()
		if s.write(Validity{Sender: 1}, 1); time.Since(began) > time.Millisecond {
			t.Errorf("the other sender waited for %v", time.Since(began))
		}
		if s.write(slow, 0, 1) == 0 {
			t.Error("the slow write landed over a later one")
		}
	})
}
