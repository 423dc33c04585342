package schema

import "github.com/terntables/tern/internal/base/errs"

// Instance is the full name of a Bigtable instance: projects/P/instances/I.
//
// A table or a backup belongs to the instance under which it was made, for good. One that belongs to none,
// the empty Instance, is shown by every instance. A caller that names none, as the native client does, sees them all.
type Instance string

// MaxInstanceBytes bounds the name of an instance, which is stored and listed with each table and backup. Google's are far shorter.
const MaxInstanceBytes = 512

// Check refuses a name that is too long to be stored.
func (i Instance) Check() error {
	if len(i) > MaxInstanceBytes {
		return errs.New(errs.Invalid, "the instance name %.64q has %d bytes, and the limit is %d", i, len(i), MaxInstanceBytes)
	}
	return nil
}

// Shows reports whether a caller who names i may use what belongs to owner.
func (i Instance) Shows(owner Instance) bool { return i == "" || owner == "" || i == owner }

// CheckTable fails with errs.NotFound unless i shows t, which may hold a backup.
func (i Instance) CheckTable(t *Table) error {
	if t.IsBackup() {
		return i.CheckBackup(t.Backup)
	}
	return i.check("table", t.Name, t.Instance)
}

// CheckBackup fails with errs.NotFound unless i shows b.
func (i Instance) CheckBackup(b *Backup) error { return i.check("backup", b.Name, b.Instance) }

func (i Instance) check(kind, name string, owner Instance) error {
	if i.Shows(owner) {
		return nil
	}
	return errs.New(errs.NotFound, "%s has no %s %q: the one with that ID belongs to %s", i, kind, name, owner)
}
