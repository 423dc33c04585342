package schema

import "strings"

// Backup describes a table as it once was. Times are in microseconds.
type Backup struct {
	Name   string
	Table  string // That it was taken of.
	CopyOf string `json:",omitempty"` // The backup that it was copied from, if any.

	// Instance is the one that the backup belongs to. The others are those under which Table and CopyOf were named.
	Instance, TableInstance, CopyOfInstance Instance `json:",omitempty"`

	// It holds every write acknowledged before Started, and none sent after Ended.
	Started, Ended int64
	// CurrentAt, unless it is zero, says that the table may have lacked the drops that another site made after that time.
	CurrentAt int64 `json:",omitempty"`
	// Horizon is the cluster's at the end. What had expired by then is not in it.
	Horizon int64
	Expires int64 `json:",omitempty"` // When it will be deleted. Zero is never.
	// LivesFrom is when Expires was set, if that was before Started: the clocks had been set back meanwhile.
	LivesFrom int64 `json:",omitempty"`

	Bytes   int64 // Of one copy of its slices, which it shares with tables and other backups.
	Tablets int64
}

// SetExpiry takes the cluster time too.
func (b *Backup) SetExpiry(expires, now int64) {
	if b.Expires, b.LivesFrom = expires, 0; expires != 0 && now < b.Started {
		b.LivesFrom = now
	}
}

// backupPrefix begins no name that CheckTableName accepts.
const backupPrefix = "backup/"

// BackupTable returns the name of the table that holds a backup. No server has
// that table, and no call about tables can name it.
func BackupTable(backup string) string { return backupPrefix + backup }

// IsBackup reports whether t holds a backup.
func (t Table) IsBackup() bool { return strings.HasPrefix(t.Name, backupPrefix) }

// CheckBackupName says what is wrong with name, if anything.
func CheckBackupName(name string) error { return checkName("backup", name) }

// WithoutRules returns the next version of t, in which nothing more expires.
func (t Table) WithoutRules() Table {
	t.Version++
	t.TierAfter = 0 // It needs age limits.
	t.Families = append(Families(nil), t.Families...)
	for i := range t.Families {
		t.Families[i].Rule = Rule{}
	}
	return t
}
