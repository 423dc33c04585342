package registry

import (
	"context"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Offsite is the record of the cluster's off-site copy.
type Offsite struct {
	URL string // Of its folder. It is empty if no copy has been started.
	// Left has the URLs that it has had before. Nothing is deleted there.
	Left     []string `json:",omitzero"`
	Settings wire.OffsiteSettings
	Stopped  bool `json:",omitzero"`
	// Generation is random. When it changes, servers forget what they believe the folder to have.
	Generation uint64
	// Number and Token are those of the latest point that may have been written. They are recorded first,
	// so a later point in the folder is another cluster's.
	Number uint64 `json:",omitzero"`
	Token  uint64 `json:",omitzero"`
	// Seen is the highest number that has been found in the folder and accounted for. A point above it is this cluster's only if
	// its token is in Tried. Leaders from before cluster version 6 kept neither.
	Seen  uint64   `json:",omitzero"`
	Tried []uint64 `json:",omitzero"`
	// Last is the latest point that is known to have been written.
	Last LastPoint `json:",omitzero"`
	// LastUse has the number of the latest point that names the files of each Source.
	LastUse map[ids.Volume]uint64 `json:",omitzero"`
}

// Running reports whether points are to be taken.
func (o *Offsite) Running() bool { return o.URL != "" && !o.Stopped }

// LastPoint is what a new leader needs to tell the copy's age.
type LastPoint struct {
	wire.OffsitePoint
	Number   uint64
	BeganRun int64 // The run count when it began.
	Outage   bool  `json:",omitzero"` // All machines have been off since, for a time that only their clocks tell.
}

// Offsite returns the record, which is zero if no copy has been started.
func (r *Registry) Offsite(ctx context.Context) (Offsite, error) {
	o, _, err := get[Offsite](ctx, r, keyspace.OffsiteKey)
	return o, err
}

// ChangeOffsite returns the record as it is afterwards. If it lands late, it does not undo a change made since.
func (t *Term) ChangeOffsite(ctx context.Context, change func(*Offsite) error) (Offsite, error) {
	o, revision, err := get[Offsite](ctx, t.Registry, keyspace.OffsiteKey)
	if err == nil {
		err = change(&o)
	}
	if err != nil {
		return o, err
	}
	if revision == 0 { // Home suspects only a cluster that has a mark. The zero Mark says no more than that.
		if _, err := t.kv.Txn(ctx, []kv.Unchanged{{Key: keyspace.MarkKey}}, put(keyspace.MarkKey, Mark{})); err != nil {
			return o, err
		}
	}
	return o, t.commit(ctx, []kv.Unchanged{{Key: keyspace.OffsiteKey, Revision: revision}}, put(keyspace.OffsiteKey, o))
}

// Source is a point in an off-site copy, whose files the cluster's rows may name. Its record stays for good, so that no volume is used twice.
type Source struct {
	Volume ids.Volume
	URL    string // Of the copy's folder.
	// Pin is this cluster's object there, which is a copy of the object Original. Pinned says that it was made in time.
	Pin, Original string
	Pinned        bool `json:",omitzero"`
	Released      bool `json:",omitzero"`
	// GivenUp has the Seq of each object of log that a person has given up.
	GivenUp []uint64 `json:",omitzero"`
	// Parent, unless it is zero, is a source whose own cluster had this one as the volume Was.
	Parent ids.Volume `json:",omitzero"`
	Was    ids.Volume `json:",omitzero"`
	// Tables gives each restored table's ID by the one that it has in the point's logs. It is set before the table is Ready.
	Tables RenamedTables `json:",omitzero"`
	// Origin is set if the cluster was founded from this source.
	Origin *Origin `json:",omitzero"`
}

// Origin says how far the founding of a cluster from a point has got.
type Origin struct {
	Point      wire.OffsitePoint
	Instances  wire.Instances // Of the old cluster, its own included.
	Configured bool           `json:",omitzero"` // The cluster has the tokens and the settings.
	Imported   bool           `json:",omitzero"` // All the tables have been made.
	Serving    bool           `json:",omitzero"`
}

// ErrRestoring says that the cluster was founded from a point, and that its records are not yet that point's.
var ErrRestoring error = errs.New(errs.Busy, "this waits until any restore from an off-site copy has made its tables: tern offsite status says more")

// Restoring is the part of a Founding by which the cluster gets the tables of a point.
type Restoring struct {
	Source Source
	Time   clock.Record // The point's.
}

// records returns what the founding adds. No machine vouches for the time since the point, so the first leader takes that for an outage.
func (r *Restoring) records() []kv.Op {
	if r == nil {
		return nil
	}
	return append(foundingTime(r.Time), put(keyspace.Numbered(keyspace.SourcesPrefix, r.Source.Volume), r.Source))
}

func foundingTime(record clock.Record) []kv.Op {
	return append(putWatermark(Watermark{}, record), put(keyspace.TimeKey, Time{Gap: true}))
}

// forgetRestoring removes what a founding that is being replaced has added.
func (r *Registry) forgetRestoring(ctx context.Context, old Identity) error {
	_, err := r.kv.Txn(kv.Unchecked(ctx), []kv.Unchanged{old.Unchanged},
		kv.Op{Key: keyspace.SourcesPrefix, Prefix: true}, kv.Op{Key: keyspace.HorizonKey, Prefix: true}, kv.Op{Key: keyspace.TimeKey})
	return err
}

// Source fails with errs.NotFound if there is no such volume.
func (r *Registry) Source(ctx context.Context, volume ids.Volume) (Source, error) {
	s, revision, err := get[Source](ctx, r, keyspace.Numbered(keyspace.SourcesPrefix, volume))
	if err == nil && revision == 0 {
		err = errs.New(errs.NotFound, "the masters have no record of volume %d", volume)
	}
	return s, err
}

// Sources returns them in order of volume.
func (r *Registry) Sources(ctx context.Context) ([]Source, error) {
	return list[Source](ctx, r, keyspace.SourcesPrefix)
}

// AddSource gives a source the next volume. The first is kept for a founding.
func (t *Term) AddSource(ctx context.Context, s Source) (Source, error) {
	all, err := t.Sources(ctx)
	if err != nil {
		return s, err
	}
	s.Volume = ids.FirstOffsite + 1
	if len(all) > 0 {
		s.Volume = all[len(all)-1].Volume + 1
	}
	key := keyspace.Numbered(keyspace.SourcesPrefix, s.Volume)
	return s, t.commit(ctx, []kv.Unchanged{{Key: key}}, put(key, s))
}

// ChangeSource changes one that exists. If it lands late, it does not undo a change made since.
func (t *Term) ChangeSource(ctx context.Context, volume ids.Volume, change func(*Source)) error {
	key := keyspace.Numbered(keyspace.SourcesPrefix, volume)
	s, revision, err := get[Source](ctx, t.Registry, key)
	if err != nil {
		return err
	}
	change(&s)
	return t.commit(ctx, []kv.Unchanged{{Key: key, Revision: revision}}, put(key, s))
}
