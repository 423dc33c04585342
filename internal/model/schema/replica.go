package schema

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
)

// Follower is random, and names one turn of one process at writing to a replica. Zero is everybody else.
type Follower uint64

// Replica is what a table has while it follows one of another cluster. It is replaced, never modified. See docs/design/replicas.md.
type Replica struct {
	Source   Source
	Follower Follower // Alone may write. It is never zero.
	Seeding  bool     `cbor:",omitempty" json:",omitempty"` // The first copy is unfinished, so nobody may read.
	Gaps     Gaps     `cbor:",omitzero" json:",omitzero"`
	// Families are the source's, as far as the follower has come. The table's own differ in Born, and count no versions while it is Seeding.
	Families Families
	Settings Settings // The source's, likewise.
}

// IsPartial reports whether a row may have only a part of what its source wrote at once.
func (r *Replica) IsPartial() bool { return r.Seeding || r.Gaps.Torn }

// Gaps are the ways in which a replica's rows may be as its source's never were. While it has any nobody may read it, but it can be promoted.
type Gaps struct {
	Expired bool `cbor:",omitempty" json:",omitempty"` // It may have expired cells that a longer age limit has saved at the source.
	Torn    bool `cbor:",omitempty" json:",omitempty"` // A row's changes are too large for one write, and may have been applied in part.
}

// String says why rows may be wrong. It is empty if there are no gaps.
func (g Gaps) String() string {
	var reasons []string
	if g.Expired {
		reasons = append(reasons, "it may have expired cells by an age limit that its source has lengthened")
	}
	if g.Torn {
		reasons = append(reasons, "a very large change to a row was being applied in parts")
	}
	return strings.Join(reasons, ", and ")
}

// Settings are those that a replica takes from its source, whenever they change there. Its size limit and its tiering are its own.
type Settings struct {
	Protected      bool          `cbor:",omitempty" json:",omitempty"`
	NoBloomFilters bool          `cbor:",omitempty" json:",omitempty"`
	MaxFuture      time.Duration `cbor:",omitempty" json:",omitempty"`
}

// Settings returns the table's.
func (t *Table) Settings() Settings { return Settings{t.Protected, t.NoBloomFilters, t.MaxFuture} }

// ifChanged returns after, if it is not what it was before, and otherwise own.
func ifChanged[T comparable](own, before, after T) T {
	if after != before {
		return after
	}
	return own
}

// Source names a change stream apart from all others, of any cluster.
type Source struct {
	Cluster string
	Table   ids.Table
	Stream  ids.Stream
}

// Definition is the families that a table has had from some version on.
type Definition struct {
	Version  uint64
	Families Families
}

// History has the changes to a table's families since its stream began, oldest first. It lacks those up to the version Forgotten.
type History struct {
	Definitions []Definition `cbor:",omitempty" json:",omitempty"`
	Forgotten   uint64       `cbor:",omitempty" json:",omitempty"`
}

// Access says who may use a tablet, of those who have the right. The zero value lets them all.
type Access struct {
	ReadOnly bool     `cbor:"1,keyasint,omitempty" json:",omitempty"`
	Follower Follower `cbor:"2,keyasint,omitempty" json:",omitempty"`
	Seeding  bool     `cbor:"3,keyasint,omitempty" json:",omitempty"`
	Mending  bool     `cbor:"4,keyasint,omitempty" json:",omitempty"` // The replica has Gaps.
}

// Access returns that of the table's tablets.
func (t *Table) Access() Access {
	if t.Replica == nil {
		return Access{ReadOnly: t.ReadOnly}
	}
	return Access{Follower: t.Replica.Follower, Seeding: t.Replica.Seeding, Mending: t.Replica.Gaps != Gaps{}}
}

var (
	errReadOnly = errs.New(errs.Precondition, "the table is read-only: if it has failed over, write to the other site; "+
		"otherwise open it with 'tern table alter --read-only=false'")
	errReplica = errs.New(errs.Precondition, "the table follows one of another cluster: write to that, or fail over with 'tern promote'")
	errFenced  = errs.New(errs.Precondition, "the table has another follower now, or has been promoted")
	errSeeding = errs.New(errs.Precondition, "the table is still being copied from another cluster: it can be read once 'tern follow' has finished that")
	errMending = errs.New(errs.Precondition, "the table is being mended, after a longer age limit or a very large write at its source: "+
		"read the source, or try again once 'tern follow' has finished that")
)

// CheckWrite says why somebody may neither write rows nor drop them, if that is so.
func (a Access) CheckWrite(by Follower) error {
	switch {
	case by == a.Follower && !a.ReadOnly:
		return nil
	case by != 0:
		return errFenced
	case a.ReadOnly:
		return errReadOnly
	}
	return errReplica
}

// CheckRead says why the rows may not be read, if that is so.
func (a Access) CheckRead() error {
	switch {
	case a.Seeding:
		return errSeeding
	case a.Mending:
		return errMending
	}
	return nil
}

// ForCopy returns the definition without what no backup and no off-site point has.
func (t Table) ForCopy() Table {
	t.Stream, t.ReadOnly, t.Replica = 0, false, nil
	return t
}

// Following returns the next version of t, which has the families that r calls for.
// It keeps the cells of those only that are the same at the source as they were.
func (t Table) Following(r Replica) (Table, error) {
	had := cmp.Or(t.Replica, new(Replica))
	stays := func(name string) bool {
		before, after := had.Families.Find([]byte(name)), r.Families.Find([]byte(name))
		return before != nil && after != nil && before.Born == after.Born
	}
	var changes []Change
	for _, f := range t.Families {
		if !stays(f.Name) {
			changes = append(changes, Change{Op: Drop, Family: f.Name})
		}
	}
	for _, f := range r.Families {
		if r.Seeding {
			f.Rule = f.Rule.uncounted()
		}
		if !stays(f.Name) {
			changes = append(changes, Change{Op: Create, Family: f.Name, Rule: f.Rule, Aggregate: f.Aggregate, Type: f.Type})
			continue
		}
		if changes = append(changes, Change{Op: Update, Family: f.Name, Rule: f.Rule}); f.Aggregate == Plain {
			changes = append(changes, Change{Op: Retype, Family: f.Name, Type: f.Type})
		}
	}
	t.NoBloomFilters = ifChanged(t.NoBloomFilters, had.Settings.NoBloomFilters, r.Settings.NoBloomFilters)
	t.MaxFuture = ifChanged(t.MaxFuture, had.Settings.MaxFuture, r.Settings.MaxFuture)
	protected := ifChanged(t.Protected, had.Settings.Protected, r.Settings.Protected)
	t.Protected, t.ReadOnly, t.Replica = false, false, &r // Protection does not keep a family that the source has dropped.
	next, err := t.Alter(changes)
	next.Protected = protected
	return next, err
}

// uncounted returns the rule that expires just what r does of a column's only version.
func (r Rule) uncounted() Rule {
	if !r.CountsVersions() {
		return r
	}
	var parts []Rule
	for _, part := range slices.Concat(r.Union, r.Intersection) {
		if part = part.uncounted(); !part.IsZero() {
			parts = append(parts, part)
		}
	}
	switch {
	case len(parts) == 0 || len(parts) < len(r.Intersection):
		return Rule{}
	case len(r.Union) > 0:
		return Rule{Union: parts}
	}
	return Rule{Intersection: parts}
}
