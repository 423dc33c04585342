package filegc

import (
	"testing"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/schema"
)

func TestOnlyABackupThatBeganAfterItsTablesSurveyIsPassedOver(t *testing.T) {
	type listing = []registry.Table
	record := func(id ids.Table, name string, backup *schema.Backup) registry.Table {
		return registry.Table{Table: schema.Table{ID: id, Name: name, Backup: backup}}
	}
	table, restored := record(2, "t", nil), record(3, "t", &schema.Backup{Table: "u"})
	backup := record(9, schema.BackupTable("b"), &schema.Backup{Table: "t"})
	kept := record(4, schema.BackupTable("a"), &schema.Backup{Name: "a", Table: "t"})
	for name, c := range map[string]struct {
		first, second listing
		passed        bool
	}{
		"a later backup":                {listing{table}, listing{table, backup}, true},
		"an earlier one":                {listing{table, backup}, listing{table, backup}, false},
		"of an unsurveyed table":        {listing{restored}, listing{restored, backup}, false},
		"of a replaced table":           {listing{table}, listing{restored, backup}, false},
		"of a dropped table":            {listing{table}, listing{backup}, false},
		"a copy of a backup":            {listing{table}, listing{table, record(9, backup.Name, &schema.Backup{Table: "t", CopyOf: "a"})}, false},
		"a restore":                     {listing{table}, listing{table, record(9, "r", backup.Backup)}, false},
		"a copy of a surveyed backup":   {listing{kept}, listing{kept, record(9, backup.Name, &schema.Backup{Table: "t", CopyOf: "a"})}, true},
		"a restore of one":              {listing{kept}, listing{kept, record(9, "r", kept.Backup)}, true},
		"a restore of one that is gone": {listing{kept}, listing{record(9, "r", kept.Backup)}, false},
	} {
		later, surveyed := new(laterBackups), map[ids.Table]bool{table.ID: true, kept.ID: true}
		later.passOver(c.first, surveyed)
		if later.passOver(c.second, surveyed); surveyed[9] != c.passed {
			t.Errorf("%s: passed over is %v", name, surveyed[9])
		}
	}
}
