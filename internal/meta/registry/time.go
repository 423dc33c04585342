package registry

import (
	"bytes"
	"context"
	"net"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/meta/kv"
)

const (
	// The leading master writes the two together.
	horizonKey = root + "horizon"
	timeKey    = root + "time"
)

// Time is what the leading master knows of the time of day, in microseconds.
type Time struct {
	// Watermark is the GC watermark: the time against which ages are judged. It goes back
	// only when it is found to have been wrong.
	Watermark int64 `json:"-"`
	// Proven is a time that had surely come at the uptime At. It is zero in a cluster
	// that is new, or was last led by a version that kept only the watermark.
	Proven int64
	At     clock.Uptime
	Gap    bool `json:",omitzero"` // Some time has passed unmeasured, so it may be much later.
	Agreed bool `json:",omitzero"` // Most of the machines, and at least two, have agreed on the time before.
	// Lead is how far servers' timestamps are ahead of Proven, having followed leaps that are not proven.
	Lead int64 `json:",omitzero"`
	// Witnesses gives, for a few machines' hosts and boot IDs, a time that had surely come when they booted.
	Witnesses map[string]int64 `json:",omitzero"`
	// Heard lists, in a Gap, those of the Witnesses that answered last. At other times all did.
	Heard []string `json:",omitzero"`
	// Course names a clock that goes by elapsed time alone, and which leaders hand on if a witness lets them. Older leaders drop it.
	// By it a server can tell how far the watermark has been moved since its last poll, other than by the passing of time.
	Course     int64 `json:",omitzero"`
	CourseLead int64 `json:",omitzero"` // How far that clock is ahead of Proven.
	Departure  int64 `json:",omitzero"` // How far the watermark that is due is ahead of that clock.

	// Resumed is the Suspicion that there would be if the clocks had been wrong ever since the last outage that had no witness,
	// or since the founding if they were Unset then.
	// It is zero once a leap has been taken.
	Resumed Suspicion `json:",omitzero"`
	// Slow says that the clocks came back from an outage with an earlier time than they had before it. Resumed then outlasts later outages.
	Slow bool `json:",omitzero"`
	// Unset says that the clocks had no source at Resumed, and that none with a source has agreed with them since. It has the same effect.
	Unset bool `json:",omitzero"`
	// Uncounted stands for the timestamps that servers have chosen since an outage, until some leader has counted the votes. Older leaders drop it.
	Uncounted Suspicion `json:",omitzero"`

	Suspicion Suspicion   `json:",omitzero"`
	Leaps     clock.Leaps `json:"-"` // They are stored with Watermark, so that no server has one without the other.
}

// HostOf returns the host in a node's address. Nodes on one host share a clock.
func HostOf(addr string) string {
	host, _, err := net.SplitHostPort(addr)
	if err != nil {
		return addr
	}
	if host == "localhost" || host == "::1" {
		return "127.0.0.1"
	}
	return host
}

// BootAt names a boot of the host in an address, as in Time.Witnesses.
func BootAt(addr, boot string) string { return HostOf(addr) + " " + boot }

// Suspicion says that some clock has been far ahead of the servers' timestamps, which are too early if it is right,
// or that the clocks have offered no time after an outage. It is zero if neither is so.
type Suspicion struct {
	From int64 // The first of those timestamps.
	Lead int64 `json:",omitzero"` // The least Time.Lead since.
	// Ahead has some of the hosts whose clocks were ahead and have not been heard to go back, with spaces between them.
	Ahead string `json:",omitzero"`
}

// Time returns what was last published. Only the leader can count on its parts being of one write.
func (r *Registry) Time(ctx context.Context) (Time, error) {
	t, _, err := get[Time](ctx, r, timeKey)
	if err != nil {
		return Time{}, err
	}
	watermark, err := r.Watermark(ctx)
	t.Watermark, t.Leaps = watermark.Micros, watermark.Leaps
	return t, err
}

// PutTime publishes the time. If it lands late, it does not undo a later call.
func (t *Term) PutTime(ctx context.Context, now Time) error {
	old, err := t.Watermark(ctx)
	if err != nil {
		return err
	}
	return t.PutTimeOver(ctx, old, now)
}

// PutTimeOver is PutTime, if a publication is still the latest.
func (t *Term) PutTimeOver(ctx context.Context, old Watermark, now Time) error {
	return t.commit(ctx, []kv.Unchanged{{Key: horizonKey, Revision: old.Revision}}, putWatermark(now.Watermark, now.Leaps), put(timeKey, now))
}

// AdvanceWatermark raises the watermark in place of a master, if a publication is still the latest. It returns the revision that it made, or else zero.
func (r *Registry) AdvanceWatermark(ctx context.Context, old Watermark, micros int64) (kv.Revision, error) {
	return r.kv.Txn(ctx, []kv.Unchanged{{Key: horizonKey, Revision: old.Revision}}, putWatermark(micros, old.Leaps))
}

func putWatermark(micros int64, leaps clock.Leaps) kv.Op {
	if len(leaps) > 0 {
		return put(horizonKey, Watermark{Micros: micros, Leaps: leaps})
	}
	return put(horizonKey, micros)
}

// Watermark is one publication of Time.Watermark. Of two, that with the higher revision holds.
type Watermark struct {
	Micros   int64
	Leaps    clock.Leaps `cbor:",omitempty"`
	Revision kv.Revision `json:"-" cbor:"Revision"`
}

// ForAges returns the watermark of a table with these age limits.
func (w Watermark) ForAges(ages []time.Duration) int64 { return w.Leaps.Watermark(w.Micros, ages) }

// decodeWatermark takes a number, or an object if there are leaps.
func decodeWatermark(e kv.Entry) (w Watermark, err error) {
	if bytes.HasPrefix(e.Value, []byte("{")) {
		w, err = decode[Watermark](e)
	} else {
		w.Micros, err = decode[int64](e)
	}
	w.Revision = e.Revision
	return w, err
}

// Watermark returns the latest, or zero.
func (r *Registry) Watermark(ctx context.Context) (Watermark, error) {
	e, err := r.kv.Get(ctx, horizonKey)
	if err != nil || e.Revision == 0 {
		return Watermark{}, err
	}
	return decodeWatermark(e)
}

// MirrorWatermark follows Watermark: there is one or none.
func (r *Registry) MirrorWatermark(ctx context.Context) (*Mirror[Watermark], error) {
	return mirrorWith(ctx, r, horizonKey, decodeWatermark)
}
