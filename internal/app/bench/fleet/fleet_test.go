package fleet

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
	"sort"
	"strings"
	"testing"
)

func shapes(f Fleet) map[string]Shape { return map[string]Shape{"tidy": Tidy{f}, "messy": Messy{f}} }

// The expected file comes from testdata/rows.py.
func TestTidyRowsAndTheirOrderMatchAnIndependentProgram(t *testing.T) {
	golden, err := os.ReadFile("testdata/rows.txt")
	if err != nil {
		t.Fatal(err)
	}
	f := Fleet{Seed: 1, Devices: 20_000}
	streams, row := f.Streams(Tidy{f}, Every), NewRow(Tidy{})
	for want := range strings.Lines(string(golden)) {
		var got string
		var writer, device int
		var n int64
		if _, err := fmt.Sscanf(want, "writer %d", &writer); err == nil {
			s, digest := &streams[writer], sha256.New()
			s.Take(0, s.At(Epoch+60_000), math.MaxInt, row, func(r *Row) { digest.Write(slices.Concat(r.Key, r.Values[0])) })
			got = fmt.Sprintf("writer %d %x\n", writer, digest.Sum(nil)[:8])
		} else if _, err := fmt.Sscan(want, &f.Seed, &device, &n); err == nil {
			Tidy{f}.Fill(row, f.Device(device), n)
			got = fmt.Sprintf("%d %d %d %d %x %x\n", f.Seed, device, n, row.Micros, row.Key, row.Values[0])
		}
		if got != want {
			t.Errorf("got  %swant %s", got, want)
		}
	}
}

func TestADayAtFullSizeIs102MillionReadings(t *testing.T) {
	f := Fleet{Seed: 5, Devices: 20_000}
	streams, turns := f.Streams(Tidy{f}, Every), Position(0)
	for w := range streams {
		turns += streams[w].At(Epoch+Day) / lanes
	}
	if turns != 102_816_000 || f.PerCycle()*DayRows != 102_816_000 {
		t.Errorf("the streams hold %d readings, and PerCycle says %d", turns, f.PerCycle()*DayRows)
	}
}

// Rows are taken one at a time, so that every position is also a place to resume.
func TestStreamsSendEachReadingWhenItsFateSays(t *testing.T) {
	f := Fleet{Seed: 7, Devices: 100}
	const end = Epoch + 6*3_600_000
	for name, shape := range shapes(f) {
		t.Run(name, func(t *testing.T) {
			streams, row := f.Streams(shape, Every), NewRow(shape)
			sentAt := map[string][]int64{}
			var total Tally
			for w := range streams {
				s := &streams[w]
				for p, last := Position(0), Epoch; !s.Empty() && p < s.At(end); {
					var tally Tally
					if p, tally = s.Take(p, s.At(end), 1, row, func(*Row) {}); tally.Bytes == 0 {
						continue
					}
					now := s.Time(p - 1)
					if now < last {
						t.Fatalf("writer %d went back from %d to %d", w, last, now)
					}
					last, total.Readings = now, total.Readings+tally.Readings
					sentAt[string(row.Key)] = append(sentAt[string(row.Key)], now)
				}
			}
			if total.Readings != int64(len(sentAt)) {
				t.Errorf("%d readings were counted, and %d sent", total.Readings, len(sentAt))
			}
			for id := range f.Devices {
				d := f.Device(id)
				if hours := d.lateness() * d.period / 3_600_000; hours < 1 || hours > 5 {
					t.Errorf("device %d is %d hours late", id, hours)
				}
				for n := int64(0); d.Time(n) < end; n++ {
					want := [...][]int64{OnTime: {d.Time(n)}, Late: {d.Time(n + d.lateness())}, Twice: {d.Time(n), d.Time(n + 1)}}[shape.Fate(d, n)]
					want = slices.DeleteFunc(want, func(t int64) bool { return t >= end })
					shape.Fill(row, d, n)
					if got := sentAt[string(row.Key)]; !slices.Equal(got, want) {
						t.Fatalf("device %d, reading %d: sent at %v, want %v", id, n, got, want)
					}
					delete(sentAt, string(row.Key))
				}
			}
			if len(sentAt) > 0 {
				t.Errorf("%d rows were sent that no device made", len(sentAt))
			}
		})
	}
}

func TestMessyRows(t *testing.T) {
	f := Fleet{Seed: 3, Devices: 1000}
	shape, row := Messy{f}, NewRow(Messy{})
	fates, keyLengths := map[Fate]float64{}, map[int]bool{}
	for id := range f.Devices {
		for n := range int64(100) {
			fates[shape.Fate(f.Device(id), n)]++
		}
		shape.Fill(row, f.Device(id), int64(id)*8)
		keyLengths[len(row.Key)] = true
		if !json.Valid(row.Values[0]) {
			t.Fatalf("%s is not JSON", row.Values[0])
		}
	}
	if math.Abs(fates[Late]-2000) > 200 || math.Abs(fates[Twice]-1000) > 150 {
		t.Errorf("of 100,000 readings, %v are late and %v sent twice", fates[Late], fates[Twice])
	}
	if len(keyLengths) < 10 {
		t.Errorf("keys have only %d lengths", len(keyLengths))
	}
	// Figures from different versions compare only if the rows stay as they are.
	shape.Fill(row, f.Device(417), 7300)
	const want = `lisbon/417-van#1800146016001 1800146016001000 ` +
		`{"fw":"2.1","seq":7300,"odometer":12072104,"heading":70,"temp":84.8,"alerts":["low-fuel"],"sig":"ed67f8035213d5f0"} ` +
		`["88" "7.8189007,21.2379072" "\x00\x00\x00\x00\x00\x00\x00k" "moving"]`
	if got := fmt.Sprintf("%s %d %s %q", row.Key, row.Micros, row.Values[0], row.Values[1:]); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestCutsPartDevicesEvenly(t *testing.T) {
	for _, devices := range []int{5, 48, 20_000} {
		f := Fleet{Seed: 1, Devices: devices}
		for name, shape := range shapes(f) {
			cuts, row := shape.Cuts(48), NewRow(shape)
			counts := make([]int, min(48, devices))
			for id := range devices {
				shape.Fill(row, f.Device(id), 0)
				counts[sort.Search(len(cuts), func(i int) bool { return bytes.Compare(cuts[i], row.Key) > 0 })]++
			}
			if float64(slices.Max(counts)) > 1.1*float64(slices.Min(counts)) {
				t.Errorf("%s, %d devices: tablets hold %v", name, devices, counts)
			}
		}
	}
}

func TestZipf(t *testing.T) {
	f := Fleet{Seed: 9, Devices: 1000}
	z := NewZipf(f)
	const draws, ordinary = 300_000, 990
	counts := map[int]float64{}
	for range draws {
		d := z.Next()
		if d.period != Cycle || d.ID >= f.Devices {
			t.Fatalf("picked device %d", d.ID)
		}
		counts[d.ID]++
	}
	if len(counts) != ordinary {
		t.Errorf("%d devices were picked, want all %d", len(counts), ordinary)
	}
	sum := 0.0
	for rank := 1.0; rank <= ordinary; rank++ {
		sum += math.Pow(rank, -0.99)
	}
	for rank := uint64(1); rank <= ordinary; rank++ {
		want := draws * math.Pow(float64(rank), -0.99) / sum
		if got := counts[z.ranked(rank).ID]; math.Abs(got-want) > 5*math.Sqrt(want) {
			t.Errorf("rank %d was drawn %v times, want about %.0f", rank, got, want)
		}
	}
	if gap := z.ranked(1).ID - z.ranked(2).ID; gap > -100 && gap < 100 {
		t.Errorf("the two top ranks are only %d devices apart", gap)
	}
}

func BenchmarkTake(b *testing.B) {
	f := Fleet{Seed: 1, Devices: 20_000}
	for name, shape := range shapes(f) {
		b.Run(name, func(b *testing.B) {
			s, row, p := &f.Streams(shape, Every)[0], NewRow(shape), Position(0)
			for b.Loop() {
				p, _ = s.Take(p, math.MaxInt64, 1000, row, func(*Row) {})
			}
		})
	}
}
