// Package schema describes tables: their families, when their cells expire, and
// which writes they accept.
package schema

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
)

const (
	// MaxFamilies is Bigtable's limit for one table.
	MaxFamilies = 100
	// maxTypeBytes is small because every tablet's catalog row holds the types.
	maxTypeBytes = 500
)

// Table is a table's definition.
type Table struct {
	ID        ids.Table
	Name      string
	Version   uint64 // Raised by every change.
	Families  Families
	Protected bool `json:",omitempty"` // Neither the table nor a family may be dropped.
	// Instance is the one that the table belongs to. For a table that holds a backup, see Backup.Instance.
	Instance Instance `cbor:",omitempty" json:",omitempty"`
	// NoBloomFilters leaves them out of the sorted files that are written from now on.
	NoBloomFilters bool `cbor:",omitempty" json:",omitempty"`
	// TierAfter, unless it is zero, keeps cells on the storage nodes until they are this old, and
	// then moves them to the cluster's bucket. Invariant: every family then has an age limit.
	TierAfter time.Duration `cbor:",omitempty" json:",omitempty"`
	// OnNodes keeps all its files on the storage nodes. The masters set it for the companions of a tiered
	// table, whose bridges must go on without the bucket. It is from cluster version 8 on.
	OnNodes bool `cbor:",omitempty" json:",omitempty"`
	// MaxBytes, unless it is zero, is the size at which the table takes no more cells. It is from cluster version 4 on.
	MaxBytes int64 `cbor:",omitempty" json:",omitempty"`
	// MaxFuture, unless it is zero, is how far ahead a new cell may be stamped. It is from cluster version 8 on.
	MaxFuture time.Duration `cbor:",omitempty" json:",omitempty"`
	// Stream, unless it is zero, is the change stream for which the table's writes are logged. It is from cluster version 8 on. No copy has it.
	Stream ids.Stream `cbor:",omitempty" json:",omitempty"`
	// ReadOnly refuses all writes and drops of rows. It is from cluster version 8 on. No copy has it.
	ReadOnly bool `cbor:",omitempty" json:",omitempty"`
	// Replica is nil unless the table follows one of another cluster. The same holds for it.
	Replica *Replica `cbor:",omitempty" json:",omitempty"`
	// Backup is the one that the table holds, or that it was restored from.
	Backup *Backup `cbor:",omitempty" json:",omitempty"`
	// Offsets are those that the table began with. In a backup or a point, they are those from just before it.
	Offsets Offsets `cbor:",omitzero" json:",omitzero"`
}

// Family is a group of columns that expire by one rule.
type Family struct {
	Name string `cbor:"1,keyasint"`
	// Born is the table's Version when the family was made. It tells a family
	// from an earlier one of the same name, whose cells must not come back.
	Born uint64 `cbor:"2,keyasint"`
	Rule Rule   `cbor:"3,keyasint,omitzero" json:",omitzero"`
	// Aggregate is fixed when the family is made, so all its cells hold an int64.
	Aggregate Aggregate `cbor:"4,keyasint,omitempty" json:",omitempty"`
	// Type is what a Bigtable client has declared the values of another family to
	// be, in that API's encoding. It is only handed back.
	Type []byte `cbor:"5,keyasint,omitempty" json:",omitempty"`
}

// Families is sorted by name, and never modified in place.
type Families []Family

// Find returns the family of that name, or nil.
func (fs Families) Find(name []byte) *Family {
	for i := range fs {
		if fs[i].Name == string(name) {
			return &fs[i]
		}
	}
	return nil
}

// Equal reports whether the two lists define the same families.
func (fs Families) Equal(other Families) bool {
	return slices.EqualFunc(fs, other, func(a, b Family) bool {
		return a.Name == b.Name && a.Born == b.Born && a.Rule.Equal(b.Rule) && a.Aggregate == b.Aggregate && bytes.Equal(a.Type, b.Type)
	})
}

var (
	tableName  = regexp.MustCompile(`^[_a-zA-Z0-9][-_.a-zA-Z0-9]{0,127}$`)
	familyName = regexp.MustCompile(`^[-_.a-zA-Z0-9]{1,64}$`)
)

// CheckTableName says what is wrong with name, if anything.
// A companion's suffix does not count, so that every table can have its companions.
func CheckTableName(name string) error {
	if of, isCompanion := CompanionOf(name); isCompanion && tableName.MatchString(of) {
		return nil
	}
	return checkName("table", name)
}

func checkName(of, name string) error {
	if !tableName.MatchString(name) {
		return errs.New(errs.Invalid,
			"bad %s name %.200q: use 1 to 128 letters, digits, '_', '-' or '.', and begin with neither of the last two", of, name)
	}
	return nil
}

// Op is what a Change does to a family.
type Op uint8

// The ways to change a family.
const (
	Create Op = iota + 1
	Update    // Its rule.
	Drop
	Retype
)

// Change is one step in altering a table.
type Change struct {
	Op        Op
	Family    string
	Rule      Rule      // For Create and Update.
	Aggregate Aggregate `cbor:",omitempty"` // For Create.
	Type      []byte    `cbor:",omitempty"` // For Create and Retype.
}

// maxChanges is enough to drop every family, make it again and change it. The time that they take is quadratic.
const maxChanges = 10 * MaxFamilies

// CheckChangeCount refuses more changes than one call may make.
func CheckChangeCount(n int) error {
	if n > maxChanges {
		return errs.New(errs.Invalid, "there are %d changes to families: make %d or fewer at once", n, maxChanges)
	}
	return nil
}

// Alter returns the next version of t, with all the changes made in order.
func (t Table) Alter(changes []Change) (Table, error) {
	if err := CheckChangeCount(len(changes)); err != nil {
		return Table{}, err
	}
	t.Version++
	t.Families = slices.Clone(t.Families)
	for _, c := range changes {
		if err := t.apply(c); err != nil {
			return Table{}, err
		}
	}
	if len(t.Families) > MaxFamilies {
		return Table{}, errs.New(errs.Invalid, "table %q would have %d families; the limit is %d",
			t.Name, len(t.Families), MaxFamilies)
	}
	if err := cmp.Or(t.checkTiering(), t.checkFuture()); err != nil {
		return Table{}, err
	}
	return t, nil
}

// TierAfterMicros is TierAfter for the tablets. To them, a table that is OnNodes is tiered after longer than any cell can be old.
func (t Table) TierAfterMicros() int64 {
	const never = 1 << 62
	if t.OnNodes {
		return never
	}
	return t.TierAfter.Microseconds()
}

// checkTiering requires age limits, because only time windows move to the bucket.
func (t Table) checkTiering() error {
	if t.TierAfter == 0 {
		return nil
	}
	if t.TierAfter < time.Second {
		return errs.New(errs.Invalid, "table %q cannot be tiered after %v: give a second or more, or zero for no tiering", t.Name, t.TierAfter)
	}
	for _, f := range t.Families {
		if !f.Rule.limitsAge() {
			return errs.New(errs.Invalid,
				"table %q can be tiered by age only while every family has an age limit: give family %q one, or turn tiering off", t.Name, f.Name)
		}
	}
	return nil
}

func (t *Table) apply(c Change) error {
	if !familyName.MatchString(c.Family) {
		return errs.New(errs.Invalid, "bad family name %.128q: use 1 to 64 letters, digits, '_', '-' or '.'", c.Family)
	}
	if err := c.Rule.check(0); err != nil {
		return errs.New(errs.Invalid, "bad expiry rule for family %q: %w", c.Family, err)
	}
	if c.Aggregate > Max || len(c.Type) > maxTypeBytes {
		return errs.New(errs.Invalid, "family %q has an unknown aggregate, or a type of over %d bytes", c.Family, maxTypeBytes)
	}
	i, found := slices.BinarySearchFunc(t.Families, c.Family, func(f Family, name string) int {
		return strings.Compare(f.Name, name)
	})
	switch {
	case c.Op == Create && found:
		return errs.New(errs.Exists, "table %q already has a family %q", t.Name, c.Family)
	case c.Op == Create:
		t.Families = slices.Insert(t.Families, i, Family{Name: c.Family, Born: t.Version, Rule: c.Rule, Aggregate: c.Aggregate, Type: c.Type})
	case c.Op < Create || c.Op > Retype:
		return errs.New(errs.Invalid, "the change to family %q is none of create, update and drop", c.Family)
	case !found:
		return errs.New(errs.NotFound, "table %q has no family %q", t.Name, c.Family)
	case c.Op == Update:
		t.Families[i].Rule = c.Rule
	case c.Op == Retype && (c.Aggregate != Plain || t.Families[i].Aggregate != Plain):
		// These begin with Bigtable's words, which programs look for.
		return errs.New(errs.Invalid, "Immutable fields 'value_type.aggregate_type' cannot be updated: drop family %q and make it again", c.Family)
	case c.Op == Retype:
		t.Families[i].Type = c.Type
	case t.Protected:
		return errs.New(errs.Precondition, "table %q is protected: lift its deletion protection to drop a family", t.Name)
	default:
		t.Families = slices.Delete(t.Families, i, i+1)
	}
	return nil
}
