package main

import (
	"bytes"
	"encoding/binary"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	batchRows = 1000
	day       = 4320 // Readings of one device.
	periodMs  = 20_000
	forever   = time.Duration(math.MaxInt64)
)

// firstMs is the time of reading 0. Under an age limit it is the start of the run.
var firstMs int64 = 1_800_000_000_000

// A ledger is the record of the fleet's writes. What a reading holds follows from its device and
// its number, and each is sent once, so two times for each batch say nearly everything.
//
// Devices are dealt out to groups. A batch has reading n of every device in one group.
type ledger struct {
	seed   uint64
	groups []group
}

type group struct {
	sent, acked []atomic.Int64 // When, by n. A batch is acked only if all its rows are.
	mu          sync.Mutex
	doubts      map[int]*doubt // By n: the batches that are sent and not acked.
}

type doubt struct {
	ended time.Duration
	fates map[int]fate          // By device, once ended. The zero fate is acked.
	seen  map[int]time.Duration // By device: when a scan first returned the row.
}

func newLedger(seed uint64, devices, readings int) *ledger {
	l := &ledger{seed: seed, groups: make([]group, devices/batchRows)}
	for g := range l.groups {
		l.groups[g] = group{sent: make([]atomic.Int64, readings), acked: make([]atomic.Int64, readings), doubts: map[int]*doubt{}}
	}
	return l
}

func mix(x uint64) uint64 {
	x = (x ^ x>>31) * 0x9E3779B97F4A7C15
	x = (x ^ x>>29) * 0xBF58476D1CE4E5B9
	return x ^ x>>32
}

func millis(n int) int64 { return firstMs + int64(n)*periodMs }

func key(to []byte, device, n int) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(to, uint64(device)), uint64(millis(n)))
}

// value is ten numbers that vary about as much as those in docs/developing/workload.md.
func (l *ledger) value(to *[80]byte, device, reading int) []byte {
	b, n := mix(l.seed<<32+uint64(device)), uint64(reading)
	h := mix(b + n)
	for i, field := range [...]uint64{b % 16, n, b>>40 + 250*n + h%128, b>>34 + 40*n + h>>8%1024, b>>35 + 55*n + h>>18%1024,
		h >> 28 % 128, h >> 35 % 360, n / 8 % 1000, h >> 58, mix(h)} {
		binary.LittleEndian.PutUint64(to[8*i:], field)
	}
	return to[:]
}

func (l *ledger) send(g, n int) {
	group := &l.groups[g]
	group.mu.Lock()
	defer group.mu.Unlock()
	group.doubts[n] = &doubt{seen: map[int]time.Duration{}}
	group.sent[n].Store(int64(now()))
}

// settle records the answer to a batch: the fates of the devices that were not acknowledged.
func (l *ledger) settle(g, n int, fates map[int]fate) error {
	group := &l.groups[g]
	group.mu.Lock()
	defer group.mu.Unlock()
	if len(fates) == 0 {
		group.acked[n].Store(int64(now()))
		delete(group.doubts, n)
		return nil
	}
	d := group.doubts[n]
	d.ended, d.fates = now(), fates
	for device := range d.seen {
		if fates[device] == refused {
			return broken("refused-write-applied", "reading %d of device %d was read, and then refused", n, device)
		}
	}
	return nil
}

// settled reports whether every batch below reading n has been answered.
func (l *ledger) settled(below int) bool {
	open := false
	for g := range l.groups {
		l.groups[g].mu.Lock()
		for n, d := range l.groups[g].doubts {
			open = open || n < below && d.ended == 0
		}
		l.groups[g].mu.Unlock()
	}
	return !open
}

// A span is the readings from n up to nEnd, of the devices from device up to deviceEnd.
type span struct{ device, deviceEnd, n, nEnd int }

// A scan judges the rows of one read as they come.
type scan struct {
	*ledger
	span
	reverse bool
	began   time.Duration // It must have what was acknowledged before this,
	cutoff  time.Duration // and nothing that was sent after this: forever, unless it reads a backup.
	next    int           // How many of the span's readings have been returned or passed over.
	rows    int64
	scratch [80]byte
}

func (s *scan) size() int { return (s.deviceEnd - s.device) * (s.nEnd - s.n) }

// turned counts a place in the span from the end at which the scan starts. It is its own inverse.
func (s *scan) turned(place int) int {
	if s.reverse {
		return s.size() - 1 - place
	}
	return place
}

// row judges the next row, which has just the right column.
func (s *scan) row(k []byte, micros int64, value []byte) error {
	if len(k) != 16 {
		return broken("invented-row", "key %x", k)
	}
	device, ms := int(binary.BigEndian.Uint64(k)), int64(binary.BigEndian.Uint64(k[8:]))
	n := int((ms - firstMs) / periodMs)
	if device < s.device || device >= s.deviceEnd || n < s.n || n >= s.nEnd || ms != millis(n) {
		return broken("invented-row", "key %x is not in %+v", k, s.span)
	}
	place := s.turned((device-s.device)*(s.nEnd-s.n) + n - s.n)
	switch {
	case place == s.next-1:
		return broken("repeated-row", "reading %d of device %d", n, device)
	case place < s.next:
		return broken("misordered-row", "reading %d of device %d", n, device)
	case micros != ms*1000 || !bytes.Equal(value, s.value(&s.scratch, device, n)):
		return broken("garbled-row", "reading %d of device %d is %x at %d", n, device, value, micros)
	}
	if err := s.passOver(place); err != nil {
		return err
	}
	s.next++
	s.rows++
	return s.mayBePresent(device, n)
}

// end judges a scan that has ended without an error.
func (s *scan) end() error { return s.passOver(s.size()) }

func (s *scan) passOver(upTo int) error {
	for ; s.next < upTo; s.next++ {
		place := s.turned(s.next)
		if err := s.mayBeAbsent(s.device+place/(s.nEnd-s.n), s.n+place%(s.nEnd-s.n)); err != nil {
			return err
		}
	}
	return nil
}

func (s *scan) mayBePresent(device, n int) error {
	group := &s.groups[device%len(s.groups)]
	if sent := time.Duration(group.sent[n].Load()); sent == 0 || sent > s.cutoff {
		return broken("invented-row", "reading %d of device %d had not been sent", n, device)
	}
	if group.acked[n].Load() != 0 {
		return nil
	}
	group.mu.Lock()
	defer group.mu.Unlock()
	switch d := group.doubts[n]; {
	case d == nil:
	case d.fates[device] == refused:
		return broken("refused-write-applied", "reading %d of device %d, refused at %v", n, device, d.ended)
	case d.seen[device] == 0:
		d.seen[device] = now()
	}
	return nil
}

func (s *scan) mayBeAbsent(device, n int) error {
	group := &s.groups[device%len(s.groups)]
	if group.sent[n].Load() == 0 {
		return nil
	}
	group.mu.Lock()
	defer group.mu.Unlock()
	since, how := time.Duration(group.acked[n].Load()), "acknowledged"
	if d := group.doubts[n]; d != nil {
		if d.fates[device] == acked {
			since = d.ended
		}
		if seen := d.seen[device]; seen != 0 && s.cutoff == forever && (since == 0 || seen < since) {
			since, how = seen, "read"
		}
	}
	if since != 0 && since < s.began {
		return broken("missing-row", "reading %d of device %d was %s at %v, and is not in a scan begun at %v", n, device, how, since, s.began)
	}
	return nil
}
