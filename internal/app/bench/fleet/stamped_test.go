package fleet

import "testing"

func TestCellsMayGoOnlyWhileExpiring(t *testing.T) {
	f := Fleet{Seed: 3, Devices: 10}
	d, shape := f.Device(2), &Stamped{Shape: Tidy{Fleet: f}, Start: 1_700_000_000_000_000, Pace: 0.5}
	day := lastDay(shape, d, testAcked)
	for gone, right := range map[int]bool{0: false, 99: false, 100: true, 150: true, 200: true, 201: false} {
		c := NewCheck(shape)
		c.Expired, c.Expiring = day[100][0].micros, day[200][0].micros
		if err := day[gone:].check(c, d, testAcked); (err == nil) != right {
			t.Errorf("with %d rows gone: %v", gone, err)
		}
	}
	if got, want := shape.Reading(d, day[0][0].micros), int64(testAcked-DayRows); got < want-1 || got > want {
		t.Errorf("reading %d was taken for %d", want, got)
	}
}
