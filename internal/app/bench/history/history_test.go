package history

import (
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/fleet"
)

func TestTheCheckNoticesEveryKindOfWrongAnswer(t *testing.T) {
	const day, lastStep = time.Hour, 39
	w := &workload{seed: 1, stepsPerDay: 4, dayLength: day, keep: 8 * day, start: time.Now().Add(-10 * day)}
	w.addDevices(size{days: 10, tablets: 1, devicesPerTablet: 2, readingsPerDay: 200, deletesPerDay: 1})
	rows := func(d *device, from int64, sentBy int) (rows []tern.Row) {
		for n := d.readingsBefore(from); n < d.readingsBefore(10*fleet.Day); n++ {
			row := fleet.NewRow(fleet.Tidy{})
			if w.fill(row, d, n); w.sentIn(d, n) <= sentBy {
				cell := tern.Cell{Family: fleet.Family, Qualifier: qualifier, Timestamp: tern.Timestamp(row.Micros), Value: row.Values[0]}
				rows = append(rows, tern.Row{Key: row.Key, Cells: []tern.Cell{cell}})
			}
		}
		return rows
	}
	judge := func(d *device, answer []tern.Row) error {
		c := check{
			workload: w, device: d, end: d.readingsBefore(10 * fleet.Day), want: fleet.NewRow(fleet.Tidy{}),
			acknowledged: lastStep, begun: func() int { return lastStep }, asked: w.start.Add(10 * day),
		}
		for _, row := range answer {
			if err := c.row(row); err != nil {
				return err
			}
		}
		return c.finish()
	}
	steady, deleted := w.steady[0], w.deleted[0][0]
	cutoff := int64(2 * fleet.Day)
	right := rows(steady, cutoff, lastStep)
	if err := judge(steady, right); err != nil {
		t.Fatal(err)
	}
	changed := rows(steady, cutoff, lastStep)
	changed[500].Cells[0].Value[3]++
	for name, answer := range map[string][]tern.Row{
		"a gap":          slices.Delete(slices.Clone(right), 500, 501),
		"a short answer": right[:len(right)-1],
		"a repeat":       slices.Insert(slices.Clone(right), 500, right[500]),
		"a wrong value":  changed,
		"expired rows":   rows(steady, 0, lastStep),
		"unsent rows":    rows(steady, cutoff, never),
	} {
		if judge(steady, answer) == nil {
			t.Errorf("%s passed", name)
		}
	}
	if judge(deleted, nil) != nil || judge(deleted, rows(deleted, cutoff, lastStep)) == nil {
		t.Error("a deleted device is misjudged")
	}
}

func TestTheWorstDayIsFoundAcrossMidnight(t *testing.T) {
	var samples []sample
	for step, merged := range []int64{0, 1, 2, 3, 13, 23, 24, 25, 26} {
		samples = append(samples, sample{step: step, mergedBytes: merged})
	}
	if got := worstDay(samples, 4); got != 22 {
		t.Errorf("got %d, want 22", got)
	}
}
