package history

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/model/keys"
)

const (
	// One reading in lateOneIn arrives up to maxLateness after it was taken.
	lateOneIn   = 50
	maxLateness = 3 * fleet.Day
	// quietReadings is how many readings a day the devices send that will be deleted.
	// With few readings each, a small fleet can lose devices every day and keep its size.
	quietReadings = 5
	// expirySlack is how long an expired cell may stay visible. The master publishes
	// the GC watermark twice a second, and this allows for a busy machine.
	expirySlack = 20 * time.Second
)

// workload says which readings exist, and when each is sent. A run is a series of
// steps: each sends what has become due, and ends with a flush. Times of type int64
// are simulated milliseconds since the start, unless their names say otherwise.
type workload struct {
	seed        uint64
	stepsPerDay int
	dayLength   time.Duration
	keep        time.Duration
	start       time.Time

	devices []device // By ID.
	steady  []*device
	deleted map[int][]*device // By the step after which they are deleted.
}

type device struct {
	id            int
	values        fleet.Device
	period, phase int64
	lastStep      int // After which it is deleted.
}

const never = 1 << 30

// addDevices gives each tablet the same number of steady devices, mixes in the
// quiet ones, and returns the keys at which the tablets are cut.
func (w *workload) addDevices(s size) (cuts [][]byte) {
	random := rand.New(rand.NewPCG(w.seed, 0))
	steady, quiet := s.tablets*s.devicesPerTablet, s.days*s.deletesPerDay
	deletionOrder := random.Perm(quiet)
	w.devices, w.deleted = make([]device, steady+quiet), map[int][]*device{}
	for id := range w.devices {
		d := &w.devices[id]
		*d = device{id: id, values: fleet.Fleet{Seed: w.seed}.Device(id), period: fleet.Day / int64(s.readingsPerDay), lastStep: never}
		if n := len(w.steady); id*steady >= n*len(w.devices) {
			if n > 0 && n%s.devicesPerTablet == 0 {
				cuts = append(cuts, d.prefix())
			}
			w.steady = append(w.steady, d)
		} else {
			d.period = fleet.Day / quietReadings
			d.lastStep = deletionOrder[id-n] * w.stepsPerDay / s.deletesPerDay
			w.deleted[d.lastStep] = append(w.deleted[d.lastStep], d)
		}
		d.phase = random.Int64N(d.period)
	}
	return cuts
}

func (d *device) prefix() []byte     { return binary.BigEndian.AppendUint64(nil, uint64(d.id)) }
func (d *device) time(n int64) int64 { return n*d.period + d.phase }

// readingsBefore returns how many readings d takes before a time.
func (d *device) readingsBefore(t int64) int64 { return max(0, t-d.phase+d.period-1) / d.period }

// stepStart returns the first time that falls in a step.
func (w *workload) stepStart(step int) int64 {
	return (int64(step)*fleet.Day + int64(w.stepsPerDay) - 1) / int64(w.stepsPerDay)
}

// realTime converts a simulated time.
func (w *workload) realTime(t int64) time.Time {
	return w.start.Add(time.Duration(float64(t) / fleet.Day * float64(w.dayLength)))
}

// simulatedTime is the inverse of realTime.
func (w *workload) simulatedTime(t time.Time) int64 {
	return int64(float64(t.Sub(w.start)) / float64(w.dayLength) * fleet.Day)
}

// sentIn returns the step that sends a reading.
func (w *workload) sentIn(d *device, n int64) int {
	var r fleet.Reading
	d.values.Read(&r, n)
	arrives := d.time(n)
	if r.Signature%lateOneIn == 0 {
		arrives += int64(r.Signature / lateOneIn % maxLateness)
	}
	return int(arrives * int64(w.stepsPerDay) / fleet.Day)
}

// fill makes row a reading. It has the headline's value, and its key has the headline's layout.
func (w *workload) fill(row *fleet.Row, d *device, n int64) {
	fleet.Tidy{}.Fill(row, d.values, n)
	binary.BigEndian.PutUint64(row.Key[8:], uint64(fleet.Epoch+d.time(n)))
	row.Micros = w.realTime(d.time(n)).UnixMicro()
}

func (w *workload) key(d *device, n int64) []byte {
	return binary.BigEndian.AppendUint64(d.prefix(), uint64(fleet.Epoch+d.time(n)))
}

// check compares an answer with the readings of one device that it should hold.
type check struct {
	*workload
	device    *device
	next, end int64 // The readings that are still to come.

	acknowledged int        // The last step whose readings must be there.
	begun        func() int // The last step whose readings may be there.
	asked        time.Time
	want         *fleet.Row
}

// row takes the next row of the answer.
func (c *check) row(got tern.Row) error {
	for ; c.next < c.end; c.next++ {
		c.fill(c.want, c.device, c.next)
		if bytes.Equal(got.Key, c.want.Key) {
			return c.compare(got)
		}
		if c.mustBeThere() {
			return fmt.Errorf("wrong answer: row %s came in place of row %s", keys.Quote(got.Key), keys.Quote(c.want.Key))
		}
	}
	return fmt.Errorf("wrong answer: row %s should not be there", keys.Quote(got.Key))
}

// finish is called at the end of the answer.
func (c *check) finish() error {
	for ; c.next < c.end; c.next++ {
		if c.mustBeThere() {
			return fmt.Errorf("wrong answer: row %s is missing", keys.Quote(c.key(c.device, c.next)))
		}
	}
	return nil
}

func (c *check) expires() time.Time { return c.realTime(c.device.time(c.next)).Add(c.keep) }

func (c *check) mustBeThere() bool {
	return c.sentIn(c.device, c.next) <= c.acknowledged && c.device.lastStep > c.begun() && time.Until(c.expires()) > time.Millisecond
}

func (c *check) compare(got tern.Row) error {
	switch {
	case c.sentIn(c.device, c.next) > c.begun():
		return fmt.Errorf("wrong answer: row %s has not been sent", keys.Quote(got.Key))
	case c.device.lastStep <= c.acknowledged:
		return fmt.Errorf("wrong answer: row %s is of a deleted device", keys.Quote(got.Key))
	case c.asked.Sub(c.expires()) > expirySlack:
		return fmt.Errorf("wrong answer: row %s expired %v ago", keys.Quote(got.Key), c.asked.Sub(c.expires()))
	case len(got.Cells) != 1:
		return fmt.Errorf("wrong answer: row %s has %d cells", keys.Quote(got.Key), len(got.Cells))
	}
	cell := &got.Cells[0]
	if cell.Family != fleet.Family || !bytes.Equal(cell.Qualifier, qualifier) ||
		int64(cell.Timestamp) != c.want.Micros || !bytes.Equal(cell.Value, c.want.Values[0]) {
		return fmt.Errorf("wrong answer: row %s has the cell %+v", keys.Quote(got.Key), *cell)
	}
	c.next++
	return nil
}

var qualifier = []byte(fleet.Tidy{}.Columns()[0])
