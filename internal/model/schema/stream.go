package schema

import (
	"fmt"
	"strings"
)

// hiddenPrefix begins no name that CheckTableName accepts.
const hiddenPrefix = "stream/"

// HiddenTable returns a name for a table that holds one generation of another's change stream. The number tells it from the others.
// Servers serve it as any table, but no user can list, change or copy it.
func HiddenTable(streamed string, number uint64) string {
	return fmt.Sprintf("%s%s/%d", hiddenPrefix, streamed, number)
}

// StreamedBy returns the table whose changes a hidden table holds.
func StreamedBy(name string) (streamed string, isHidden bool) {
	rest, isHidden := strings.CutPrefix(name, hiddenPrefix)
	if !isHidden {
		return "", false
	}
	streamed, _, _ = strings.Cut(rest, "/")
	return streamed, true
}

// IsHidden reports whether t holds a generation of a change stream.
func (t Table) IsHidden() bool { return strings.HasPrefix(t.Name, hiddenPrefix) }

// CheckServedName is CheckTableName, but also takes the name of a hidden table.
func CheckServedName(name string) error {
	if streamed, isHidden := StreamedBy(name); isHidden {
		name = streamed
	}
	return CheckTableName(name)
}
