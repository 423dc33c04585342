package wal_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/storerpc"
	"github.com/terntables/tern/internal/storage/wal"
)

func startQuiet(t *testing.T, segmentBytes int64) *fixture {
	t.Parallel()
	return newFixture(t, 3, segmentBytes, func(c *wal.Config) { c.Journals = true })
}

func (f *fixture) offerNext() (ids.Position, *wal.Carriage) {
	c := new(wal.Carriage)
	return f.writer.AppendWith(wal.Contents{Carriage: c}, payload(f.writer.Last()+1)), c
}

// handOverNext appends until the log leaves all three copies of a record to a relay.
func (f *fixture) handOverNext() (ids.Position, *wal.Carriage) {
	for {
		position, c := f.offerNext()
		if len(c.Parcel.Holders) == registry.Copies {
			return position, c
		}
		c.End(nil)
		f.must(f.writer.Wait(f.ctx, position))
	}
}

// carry plays a relay that reaches some of the holders.
func (f *fixture) carry(c *wal.Carriage, reaches func() bool) []int64 {
	acknowledged := make([]int64, len(c.Parcel.Holders))
	for i, h := range c.Parcel.Holders {
		if reaches() {
			request := storerpc.CarryRequest{To: h.To, Run: h.Run, Extents: []storerpc.Extent{c.Parcel.Extent}}
			reply, err := storerpc.Carry.Call(f.ctx, f.files.Pool(), h.Addr, &request)
			f.must(err)
			acknowledged[i] = (*reply)[0]
		}
	}
	return acknowledged
}

func always() bool { return true }

func TestCarriedRecordsMayBeLostRepeatedAndReorderedAcrossRolls(t *testing.T) {
	for _, segmentBytes := range []int64{0, 8 << 10} {
		t.Run(fmt.Sprint(segmentBytes), func(t *testing.T) {
			f := startQuiet(t, segmentBytes)
			r := f.random()
			mostly := func() bool { return r.IntN(8) > 0 }
			var all []*wal.Carriage
			for range 100 {
				from := len(all)
				for range 1 + r.IntN(3) {
					if !mostly() {
						f.appendNext()
					}
					_, c := f.offerNext()
					all = append(all, c)
				}
				for _, i := range r.Perm(len(all) - from) {
					acknowledged := f.carry(all[from+i], mostly)
					if f.carry(all[r.IntN(len(all))], mostly); !mostly() {
						acknowledged = nil
					}
					all[from+i].End(acknowledged)
				}
				f.must(f.writer.Wait(f.ctx, f.writer.Last()))
			}
			if segmentBytes == 0 {
				f.settle() // No copy has been given up.
			}
			f.seal()
			f.checkLog()
		})
	}
}

func TestADirectRecordDoesNotWaitForARelay(t *testing.T) {
	f := startQuiet(t, 0)
	f.handOverNext()
	f.write(1)
	f.seal()
	f.checkLog()
}

func TestARelayCannotAppendToAFencedLog(t *testing.T) {
	f := startQuiet(t, 0)
	position, c := f.handOverNext()
	f.seal()
	for _, h := range c.Parcel.Holders { // A seal may return when it has fenced only two.
		_, err := storerpc.Fence.Call(f.ctx, f.files.Pool(), h.Addr, &storerpc.FenceRequest{To: h.To, Name: c.Parcel.Extent.Name})
		f.must(err)
	}
	acknowledged := f.carry(c, always)
	for _, bytes := range acknowledged {
		if bytes > c.Parcel.Extent.Offset {
			t.Errorf("a node has acknowledged %d bytes, and was fenced at %d", bytes, c.Parcel.Extent.Offset)
		}
	}
	if c.End(acknowledged); f.writer.Wait(f.ctx, position) == nil || f.writer.Durable() >= position {
		t.Error("the record is durable")
	}
	f.checkLog()
}

// A frame's checksum covers one hop. What a relay's memory damages would otherwise reach all three copies.
func TestARecordThatARelayHasDamagedIsSentAgain(t *testing.T) {
	for name, damage := range map[string]func([]byte){
		"header":  func(b []byte) { b[8] ^= 1 },
		"payload": func(b []byte) { b[len(b)-1] ^= 1 },
	} {
		t.Run(name, func(t *testing.T) {
			f := startQuiet(t, 0)
			position, c := f.handOverNext()
			damaged := &wal.Carriage{Parcel: c.Parcel}
			damaged.Parcel.Extent.Data = bytes.Clone(c.Parcel.Extent.Data)
			damage(damaged.Parcel.Extent.Data)
			c.End(f.carry(damaged, always))
			f.must(f.writer.Wait(f.ctx, position))
			f.write(2)
			f.seal()
			f.checkLog()
		})
	}
}

func TestARelayIsNotBelievedAboutBytesThatWereNeverWritten(t *testing.T) {
	f := startQuiet(t, 0)
	position, c := f.handOverNext()
	c.End([]int64{1 << 40, 1 << 40, 1 << 40})
	f.must(f.writer.Wait(f.ctx, position))
	f.seal()
	f.checkLog()
}
