package schema

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/cell"
)

func TestRules(t *testing.T) {
	parts := []Rule{{MaxVersions: 2}, {MaxAge: time.Millisecond}}
	const horizon, young, old = 5000, 4000, 3999
	for _, c := range []struct {
		rule Rule
		want [4]bool // Young, old, and the same beyond the version limit.
	}{
		{Rule{}, [4]bool{}},
		{parts[0], [4]bool{false, false, true, true}},
		{parts[1], [4]bool{false, true, false, true}},
		{Rule{Union: parts}, [4]bool{false, true, true, true}},
		{Rule{Intersection: parts}, [4]bool{false, false, false, true}},
	} {
		r := c.rule
		got := [4]bool{r.Expired(1, young, horizon), r.Expired(1, old, horizon), r.Expired(2, young, horizon), r.Expired(2, old, horizon)}
		if got != c.want || r.CountsVersions() != (got[0] != got[2] || got[1] != got[3]) {
			t.Errorf("%+v: got %v, want %v", r, got, c.want)
		}
	}
}

func TestAFamilyMadeAgainIsAnotherFamily(t *testing.T) {
	before, err := Table{}.Alter([]Change{{Op: Create, Family: "b"}, {Op: Create, Family: "a"}})
	if err != nil {
		t.Fatal(err)
	}
	after, err := before.Alter([]Change{{Op: Drop, Family: "a"}, {Op: Create, Family: "a"}})
	if err != nil || after.Version != 2 || after.Families.String() != "[a b]" || after.Families.Equal(before.Families) || before.Families[0].Born != 1 {
		t.Errorf("%+v became %+v, %v", before, after, err)
	}
}

func TestBadAlterations(t *testing.T) {
	table := Table{Protected: true, Families: Families{{Name: "f"}}}
	deep := Rule{MaxVersions: 1}
	for range maxRuleDepth + 1 {
		deep = Rule{Union: []Rule{deep}}
	}
	var many []Change
	for i := range MaxFamilies {
		many = append(many, Change{Op: Create, Family: fmt.Sprint(i)})
	}
	for name, c := range map[string]struct {
		changes []Change
		want    errs.Kind
	}{
		"twice":        {[]Change{{Op: Create, Family: "f"}}, errs.Exists},
		"absent":       {[]Change{{Op: Update, Family: "g"}}, errs.NotFound},
		"protected":    {[]Change{{Op: Drop, Family: "f"}}, errs.Precondition},
		"no op":        {[]Change{{Family: "f"}}, errs.Invalid},
		"bad name":     {[]Change{{Op: Create, Family: "a:b"}}, errs.Invalid},
		"two limits":   {[]Change{{Op: Update, Family: "f", Rule: Rule{MaxVersions: 1, MaxAge: time.Hour}}}, errs.Invalid},
		"negative age": {[]Change{{Op: Update, Family: "f", Rule: Rule{Union: []Rule{{MaxAge: -1}}}}}, errs.Invalid},
		"deep":         {[]Change{{Op: Update, Family: "f", Rule: deep}}, errs.Invalid},
		"wide":         {[]Change{{Op: Update, Family: "f", Rule: Rule{Union: slices.Repeat([]Rule{{MaxVersions: 1}}, maxRuleParts)}}}, errs.Invalid},
		"too many":     {many, errs.Invalid},
	} {
		if _, err := table.Alter(c.changes); !errs.Is(err, c.want) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestMutationsAreChecked(t *testing.T) {
	fs, f := Families{{Name: "f"}}, []byte("f")
	for i, c := range []struct {
		cell cell.Cell
		good bool
	}{
		{cell.Cell{Family: f, Kind: cell.Put, Timestamp: cell.ServerTime}, true},
		{cell.Cell{Family: f, Kind: cell.Put, Qualifier: make([]byte, cell.MaxQualifierBytes)}, true},
		{cell.Cell{Kind: cell.DeleteRow}, true},
		{cell.Deletion(nil, f, nil, 2, 2), true},
		{cell.Deletion(nil, f, nil, 2, 1), false},
		{cell.Deletion(nil, f, nil, -1, 1), false},
		{cell.Cell{Kind: cell.Put}, false},
		{cell.Cell{Family: f, Kind: cell.Put, Timestamp: cell.Forever}, false},
		{cell.Cell{Family: f, Kind: cell.DeleteRow}, false},
		{cell.Cell{Family: f, Kind: cell.DeleteFamily, Qualifier: f}, false},
		{cell.Cell{Family: f, Kind: cell.DeleteCells, Value: f}, false},
		{cell.Cell{Family: f, Kind: cell.Labelled}, false},
	} {
		if err := fs.Check(&c.cell); (err == nil) != c.good || err != nil && !errs.KindOf(err).Final() {
			t.Errorf("case %d: got %v", i, err)
		}
	}
}

// The limit of 100 families is checked only after all the changes have been made, and each of these moves all the
// families before it. A request may have ten times as many, which takes a hundred times as long and cannot be cancelled.
func TestBugManyFamiliesTakeQuadraticTime(t *testing.T) {
	testkit.Slow(t)
	var changes []Change
	for i := 100_000; i > 0; i-- {
		changes = append(changes, Change{Op: Create, Family: fmt.Sprintf("%06d", i)})
	}
	began := time.Now()
	_, err := Table{Name: "t"}.Alter(changes)
	if took := time.Since(began); err == nil || took > 3*time.Second {
		t.Errorf("the answer took %v: %v", took.Round(time.Second), err)
	}
}
