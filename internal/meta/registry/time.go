package registry

import (
	"bytes"
	"context"
	"net"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
)

// Watermark is one publication of the cluster's time, by which cells and backups expire. Of two, that with the higher revision holds.
type Watermark struct {
	clock.Record
	Revision kv.Revision
}

// ForAges returns a time by which the cells with any of these age limits may be judged.
func (w *Watermark) ForAges(ages []time.Duration) int64 { return w.Horizon(ages).Micros }

// storedRun is the value of keyspace.HorizonKey. Before cluster version 3, that was Micros alone, or Micros and Leaps.
// Micros was then the time by which cells expired, which serves as a run count with no steps.
type storedRun struct {
	Micros      int64
	Heard       int64        `json:",omitzero"`
	Term        int64        `json:",omitzero"`
	WaitUntil   int64        `json:",omitzero"`
	StrictFrom  int64        `json:",omitzero"`
	VouchedFrom int64        `json:",omitzero"`
	Leaps       []clock.Leap `json:",omitzero"`

	RollCall clock.RollCall `json:",omitzero"`
}

// WatermarkPart is the value of one of a Watermark's keys.
type WatermarkPart struct {
	history *clock.History // Of keyspace.StepsKey. The rest is of keyspace.HorizonKey.
	storedRun
	revision kv.Revision
}

func decodeWatermarkPart(e kv.Entry) (part WatermarkPart, err error) {
	part.revision = e.Revision
	switch {
	case e.Key == keyspace.StepsKey:
		part.history, err = decode[*clock.History](e)
	case bytes.HasPrefix(e.Value, []byte("{")):
		part.storedRun, err = decode[storedRun](e)
	default:
		part.Micros, err = decode[int64](e)
	}
	return part, err
}

// WatermarkOf puts together the parts of one revision, in the order of their keys.
func WatermarkOf(parts []WatermarkPart) (w Watermark) {
	for _, part := range parts {
		if part.history != nil {
			w.History = *part.history
			continue
		}
		w.Run, w.Heard, w.RollCall, w.Term, w.WaitUntil = part.Micros, part.Heard, part.RollCall, part.Term, part.WaitUntil
		w.StrictFrom, w.VouchedFrom, w.Leaps, w.Revision = part.StrictFrom, part.VouchedFrom, part.Leaps, part.revision
		if w.Heard == 0 {
			w.Heard = w.Run
		}
	}
	return w
}

// Watermark returns the latest, or zero.
func (r *Registry) Watermark(ctx context.Context) (Watermark, error) {
	entries, _, err := r.kv.List(ctx, keyspace.HorizonKey)
	parts := make([]WatermarkPart, len(entries))
	for i := 0; err == nil && i < len(entries); i++ {
		parts[i], err = decodeWatermarkPart(entries[i])
	}
	return WatermarkOf(parts), err
}

// Sighting is a record of the time that etcd had at some moment. After a power cut of all, nothing else proves how long a master has waited to lead.
type Sighting struct {
	clock.Record
	At time.Time
}

// Sight returns the earliest Sighting that this node has of the last leader's last word.
func (r *Registry) Sight(ctx context.Context) (Sighting, error) {
	last, err := r.Watermark(ctx)
	if earlier := r.Sighted(); earlier.Holds(last.Record) {
		return earlier, err
	}
	return Sighting{last.Record, time.Now()}, err
}

// Holds reports whether no server has vouched to a leader between the sighting and a record.
func (s Sighting) Holds(r clock.Record) bool {
	return s.Term != 0 && s.Term == r.Term && s.Heard == r.Heard
}

// MirrorWatermark follows Watermark: see WatermarkOf.
func (r *Registry) MirrorWatermark(ctx context.Context) (*Mirror[WatermarkPart], error) {
	return mirrorWith(ctx, r, keyspace.HorizonKey, decodeWatermarkPart)
}

// putWatermark returns what replaces one publication by the next.
func putWatermark(old Watermark, next clock.Record) []kv.Op {
	run := storedRun{Micros: next.Run, Heard: next.Heard, Term: next.Term, WaitUntil: next.WaitUntil, StrictFrom: next.StrictFrom, VouchedFrom: next.VouchedFrom}
	run.RollCall = next.RollCall
	if next.Count() == 0 { // With the first step, the leaps move to keyspace.StepsKey.
		run.Leaps = next.Leaps
	}
	if next.Count() == old.Count() {
		return []kv.Op{put(keyspace.HorizonKey, run)}
	}
	return []kv.Op{put(keyspace.HorizonKey, run), put(keyspace.StepsKey, next.History)}
}

// AdvanceWatermark publishes in place of a master, if old is still the latest and no ClaimTurn holds. It returns the revision that it made, or else zero.
func (r *Registry) AdvanceWatermark(ctx context.Context, old Watermark, next clock.Record) (kv.Revision, error) {
	return r.kv.Txn(ctx, []kv.Unchanged{{Key: keyspace.HorizonKey, Revision: old.Revision}, {Key: keyspace.TurnKey}}, putWatermark(old, next)...)
}

// ClaimTurn asks the servers not to advance the watermark until the next PutTime, or the end of the leader's lease.
func (t *Term) ClaimTurn(ctx context.Context) error {
	claim := put(keyspace.TurnKey, true)
	claim.Lease = t.lease
	return t.commit(ctx, nil, claim)
}

// PutTime publishes a record and what goes with it, if old is still the latest. If paces is nil, they stay as they are.
func (t *Term) PutTime(ctx context.Context, old Watermark, next clock.Record, now Time, paces Paces) (kv.Revision, error) {
	return t.commitAt(ctx, []kv.Unchanged{{Key: keyspace.HorizonKey, Revision: old.Revision}}, append(putWatermark(old, next), putTime(now, paces)...)...)
}

// LeaveTime is PutTime without the record, which a server makes of Time.Heard and Time.Lapses. It takes the revision of the last of either.
func (t *Term) LeaveTime(ctx context.Context, last kv.Revision, now Time, paces Paces) (kv.Revision, error) {
	return t.commitAt(ctx, []kv.Unchanged{{Key: keyspace.TimeKey, Revision: last}}, putTime(now, paces)...)
}

func putTime(now Time, paces Paces) []kv.Op {
	ops := []kv.Op{put(keyspace.TimeKey, now), {Key: keyspace.TurnKey}}
	if paces != nil {
		ops = append(ops, put(keyspace.PacesKey, paces))
	}
	return ops
}

// Time is what one leader leaves the next, beside the Watermark, so that it can tell how much time has passed.
type Time struct {
	// Witnesses gives, for a few machines as BootAt names them, the run count less their uptime, in microseconds.
	Witnesses map[string]int64 `json:",omitzero"`
	// Servers lists the table servers on each of those machines that have the run count.
	Servers map[string][]ids.Incarnation `json:",omitzero"`
	Gap     bool                         `json:",omitzero"` // Some time has passed unmeasured, and the clocks have yet to say how much.
	Agreed  bool                         `json:",omitzero"` // Most of the machines, and at least two, have agreed on the time before.
	// Differs, unless it is zero, is the run count since which most clocks have been DiffersBy from the cluster time.
	Differs   int64 `json:",omitzero"`
	DiffersBy int64 `json:",omitzero"`
	// Heard is that of the leader's last record. Servers before cluster version 5 may have advanced the record's since.
	Heard int64 `json:",omitzero"`
	// Left says that the leader was too slow to publish that record. Whoever publishes next must cover the Lapses, and may then take over Heard.
	Left   bool          `json:",omitzero"`
	Lapses []clock.Lapse `json:",omitzero"`
	// Silent lists the servers that had not been heard for some seconds, or since one was fenced.
	Silent []ids.Incarnation `json:",omitzero"`
	// Resumed is a run count since which it has not stood still. While there is a Gap, one leader hands it to the next.
	Resumed int64 `json:",omitzero"`
	// Generation is that of the records' timeline.History. Cluster version 3 lacks it.
	Generation *uint64 `json:",omitzero"`
	// OldLead is how far timestamps were ahead of the watermark, if cluster version 2 published last. It is the first offset.
	OldLead int64 `json:"-"`
}

// timeOfVersion2 is what matters of keyspace.TimeKey as cluster version 2 wrote it. Its proven time is the run count.
type timeOfVersion2 struct {
	Proven    int64
	Lead      int64
	At        clock.Uptime // The leader's, when that time had come.
	Suspicion struct{ From int64 }
}

// Time returns what was last published, and whether anything was. Cluster version 1 kept only the watermark.
func (r *Registry) Time(ctx context.Context) (_ Time, found bool, _ error) {
	stored, revision, err := get[struct {
		Time
		timeOfVersion2
	}](ctx, r, keyspace.TimeKey)
	t, old := stored.Time, stored.timeOfVersion2
	t.OldLead = old.Lead
	switch {
	case old.Proven == 0:
	case t.Gap || old.Suspicion.From != 0: // Timestamps may be behind what its witnesses would prove.
		t.Witnesses = nil
	case len(t.Witnesses) == 0:
		t.Witnesses = map[string]int64{old.At.Boot: old.Proven - old.At.Elapsed.Microseconds()}
	}
	return t, revision != 0, err
}

// Pace is how a server reckons the run count: by adding Lead to the uptime of a boot, as BootAt names it.
type Pace struct {
	Boot string
	Lead int64
}

// Paces has every server whose silence a leader may have to settle. It is too large to be a part of Time.
type Paces map[ids.Incarnation]Pace

// Paces returns those that were last published.
func (r *Registry) Paces(ctx context.Context) (Paces, error) {
	paces, _, err := get[Paces](ctx, r, keyspace.PacesKey)
	return paces, err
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

// BootAt names a boot of the host in an address. Virtual machines that were cloned share a boot ID.
func BootAt(addr, boot string) string { return HostOf(addr) + " " + boot }
