package wire

import (
	"cmp"
	"time"

	"github.com/terntables/tern/internal/rpc"
)

// Calls about off-site copies, to the leading master.
const (
	// StartOffsite begins a copy, or resumes the one under that URL.
	StartOffsite = rpc.Method[StartOffsiteRequest, OffsiteStatus]("start-offsite")
	// StopOffsite leaves the copy as it is.
	StopOffsite = rpc.Method[rpc.None, rpc.None]("stop-offsite")
	// GetOffsite asks nothing of the bucket.
	GetOffsite = rpc.Method[rpc.None, OffsiteStatus]("get-offsite")
	// TakePoint returns once the copy has a point that began after the call.
	TakePoint = rpc.Method[rpc.None, OffsitePoint]("take-point")
	// RestoreFromPoint returns once the new table is served.
	RestoreFromPoint = rpc.Method[RestoreFromPointRequest, OffsitePoint]("restore-from-point")
	// ReleaseSources deletes this cluster's pins in the copies that it was founded from, unless they are needed.
	ReleaseSources = rpc.Method[ReleaseRequest, rpc.None]("release-sources")
	// DeletePin deletes another cluster's pin in this one's copy.
	DeletePin = rpc.Method[PinName, rpc.None]("delete-pin")
)

// OffsiteSettings govern an off-site copy.
type OffsiteSettings struct {
	// Every is the time from the start of one point to the start of the next.
	Every time.Duration `json:"every_ns"`
	// History is how long every point is kept.
	History time.Duration `json:"history_ns"`
	// Daily is for how many days one point a day is kept.
	Daily int `json:"daily"`
	// BytesPerS, unless it is zero, bounds each server's uploads of sorted files.
	BytesPerS int64 `json:"bytes_per_s"`
}

// DefaultOffsiteSettings keep the copy under a minute old.
func DefaultOffsiteSettings() OffsiteSettings {
	return OffsiteSettings{Every: 30 * time.Second, History: 7 * 24 * time.Hour}
}

// StartOffsiteRequest has a URL as for a cluster's bucket. The copy gets a folder of its own there.
type StartOffsiteRequest struct {
	URL      string
	Settings OffsiteSettings
	// Change, unless it is nil, applies to the settings that the cluster has, if it has any. Settings is then ignored.
	Change *OffsiteChange `json:",omitzero"`
}

// OffsiteChange has a new value for each of the OffsiteSettings that is to change, and nil for the others.
type OffsiteChange struct {
	Every, History *time.Duration
	Daily          *int
	BytesPerS      *int64
}

// Changed returns s with a change.
func (s OffsiteSettings) Changed(c OffsiteChange) OffsiteSettings {
	s.Every, s.History = *cmp.Or(c.Every, &s.Every), *cmp.Or(c.History, &s.History)
	s.Daily, s.BytesPerS = *cmp.Or(c.Daily, &s.Daily), *cmp.Or(c.BytesPerS, &s.BytesPerS)
	return s
}

// RestoreFromPointRequest makes the table Name of what Table was in the last point that ended before a time, in microseconds.
type RestoreFromPointRequest struct {
	Table, Name string
	Before      int64
	KeepRules   bool
}

// PinName is one of OffsiteStatus.Pins.
type PinName struct {
	Name  string
	Force bool `cbor:",omitempty"` // As in ReleaseRequest.
}

// ReleaseRequest asks for pins to be deleted.
type ReleaseRequest struct {
	// Force is a person's word that no copy needs a pin from before claims, unless it has a claim.
	Force bool `cbor:",omitempty"`
}

// OffsitePoint has every write that was acknowledged before Began, and none that was sent after Ended. Both are in microseconds.
type OffsitePoint struct {
	Began   int64 `json:"began_us"`
	Ended   int64 `json:"ended_us"`
	Tablets int   `json:"tablets"`
}

// OffsiteStatus describes a cluster's off-site copy, and the one that it was founded from.
type OffsiteStatus struct {
	// URL is the copy's folder, which a new cluster can be founded from. It is empty if no copy has been started.
	URL     string `json:"url"`
	Running bool   `json:"running"`
	OffsiteSettings
	// AgeS is at least the seconds since the newest complete point began. It is nil until there is one.
	AgeS *float64 `json:"age_s"`
	// MayBeOlder says that all machines have been off since that point. If their clocks were set back meanwhile, AgeS is too low.
	MayBeOlder bool          `cbor:",omitempty" json:"may_be_older,omitempty"`
	Point      *OffsitePoint `json:"point"`
	// Problem says why the latest round made no point. Late names a few of the key ranges that missed it.
	Problem string   `json:"problem,omitempty"`
	Late    []string `json:"late,omitempty"`
	// Pins are those of other clusters, which were founded from this copy. Each keeps a point from being collected.
	Pins []string `json:"pins,omitempty"`

	// Needs has the URLs of the other copies whose files a table, a backup or a point of this cluster may name.
	Needs []string `json:"needs,omitempty"`
	// UnfetchedBytes is what restored tables still read from an off-site copy.
	UnfetchedBytes int64          `json:"unfetched_bytes"`
	Restore        *RestoreStatus `json:"restore,omitempty"`
}

// RestoreStatus describes the founding of a cluster from an off-site copy.
type RestoreStatus struct {
	From  string       `json:"from"`
	Point OffsitePoint `json:"point"`
	// Serving says that every table of the point has been served. Until then, Problem says what is in the way.
	Serving bool   `json:"serving"`
	Problem string `json:"problem,omitempty"`
	// Damaged says that Problem is a missing or damaged object, which no wait will cure.
	Damaged bool `json:"damaged,omitempty"`
	// Released says that the cluster needs that copy no more, and has no pin there.
	Released bool `json:"released"`
	// Instances are the Bigtable instance names of the old cluster, its own included.
	Instances Instances `json:"instances"`
}
