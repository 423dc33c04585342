package translate

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// maxRuleBytes is Bigtable's limit on an encoded expiry rule.
	maxRuleBytes = 500
	// maxPage is the most backups in one answer, and as many as a cluster can have.
	maxPage = 1000
	// maxPageBytes keeps a page of tables, with its token, within the 4 MiB that stock clients take.
	maxPageBytes = 4<<20 - 1<<10
	// clusterID is what the one cluster is called where the API needs a name.
	clusterID = "tern"
)

// ToCreateTable returns the table to make, with its families and first cuts.
func ToCreateTable(req *adminpb.CreateTableRequest) (*wire.CreateTableRequest, error) {
	if err := CheckInstance(req.Parent); err != nil {
		return nil, err
	}
	if err := checkTableFeatures(req.Table); err != nil {
		return nil, err
	}
	out := &wire.CreateTableRequest{Name: req.TableId, Instance: schema.Instance(req.Parent), Protected: req.Table.GetDeletionProtection()}
	families := req.Table.GetColumnFamilies()
	if err := schema.CheckChangeCount(len(families)); err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(families)) {
		change, err := toChange(schema.Create, name, families[name])
		if err != nil {
			return nil, err
		}
		out.Families = append(out.Families, change)
	}
	for _, split := range req.InitialSplits {
		if err := schema.CheckRowKey(split.Key); err != nil {
			return nil, invalid("bad initial split: %w", err)
		}
		out.Cuts = out.Cuts.Append(split.Key)
	}
	return out, schema.CheckTableName(req.TableId)
}

// checkTableFeatures passes over the fields that are documented as output only.
func checkTableFeatures(t *adminpb.Table) error {
	switch {
	case t.GetGranularity() == adminpb.Table_MICROS:
		return Unsupported("tables of microsecond granularity in this API")
	case t.GetChangeStreamConfig() != nil:
		return Unsupported("change streams")
	case t.GetAutomatedBackupConfig() != nil:
		return Unsupported("automated backups")
	case t.GetTieredStorageConfig() != nil:
		return Unsupported("tiered storage")
	case t.GetRowKeySchema() != nil:
		return Unsupported("row key schemas")
	}
	return nil
}

// CheckMask requires that an update of m names the one field that can be changed.
func CheckMask(m proto.Message, paths []string, changeable string) error {
	if len(paths) == 0 {
		return invalid("the update mask is empty: name the fields to update")
	}
	for _, path := range paths {
		if path != changeable {
			return checkPath(m, path)
		}
	}
	return nil
}

// checkPath says why a field of m cannot be updated.
func checkPath(m proto.Message, path string) error {
	name, _, _ := strings.Cut(path, ".")
	fields := m.ProtoReflect().Descriptor().Fields()
	if field := fields.ByTextName(name); field != nil {
		return Unsupported("updates of " + field.TextName())
	}
	return invalid("the update mask names %.64q, and there is no such field", path)
}

// ToChanges returns what is to be done to the families of a table.
func ToChanges(mods []*adminpb.ModifyColumnFamiliesRequest_Modification) (changes []schema.Change, err error) {
	if len(mods) == 0 {
		return nil, invalid("no modifications provided: give at least one")
	}
	if err := schema.CheckChangeCount(len(mods)); err != nil {
		return nil, err
	}
	for _, m := range mods {
		ops, family, err := toOps(m)
		if err != nil {
			return nil, err
		}
		for _, op := range ops {
			change, err := toChange(op, m.Id, family)
			if err != nil {
				return nil, err
			}
			changes = append(changes, change)
		}
	}
	return changes, nil
}

// toOps returns what a modification does, and the family that it has for that.
func toOps(m *adminpb.ModifyColumnFamiliesRequest_Modification) (ops []schema.Op, _ *adminpb.ColumnFamily, _ error) {
	switch {
	case m.GetCreate() != nil:
		return []schema.Op{schema.Create}, m.GetCreate(), nil
	case m.GetDrop():
		return []schema.Op{schema.Drop}, nil, nil
	case m.GetUpdate() == nil:
		return nil, nil, invalid("the change to family %.64q is none of create, update and drop", m.Id)
	case len(m.UpdateMask.GetPaths()) == 0:
		return []schema.Op{schema.Update}, m.GetUpdate(), nil
	}
	for _, path := range m.UpdateMask.Paths {
		op, known := map[string]schema.Op{"gc_rule": schema.Update, "value_type": schema.Retype}[path]
		if !known {
			return nil, nil, checkPath(m.GetUpdate(), path)
		}
		if !slices.Contains(ops, op) {
			ops = append(ops, op)
		}
	}
	return ops, m.GetUpdate(), nil
}

func toChange(op schema.Op, name string, f *adminpb.ColumnFamily) (schema.Change, error) {
	if size := proto.Size(f.GetGcRule()); size > maxRuleBytes {
		return schema.Change{}, invalid("the expiry rule of family %.64q has %d bytes, and the limit is %d", name, size, maxRuleBytes)
	}
	rule, ruleErr := toRule(f.GetGcRule())
	aggregate, declared, typeErr := toType(f.GetValueType())
	change := schema.Change{Op: schema.Create, Family: name, Rule: rule, Aggregate: aggregate, Type: declared}
	// Here too, since a rule that is too deep could not even be sent to the master.
	_, err := schema.Table{}.Alter([]schema.Change{change})
	change.Op = op
	return change, cmp.Or(ruleErr, typeErr, err)
}

// toRule refuses a limit of zero, which to a schema.Rule would mean no limit.
func toRule(r *adminpb.GcRule) (out schema.Rule, err error) {
	switch r := r.GetRule().(type) {
	case *adminpb.GcRule_MaxNumVersions:
		if out.MaxVersions = int(r.MaxNumVersions); out.MaxVersions < 1 {
			err = invalid("bad expiry rule: the number of versions must be positive")
		}
	case *adminpb.GcRule_MaxAge:
		if out.MaxAge = r.MaxAge.AsDuration().Truncate(time.Microsecond); out.MaxAge < time.Millisecond {
			err = invalid("bad expiry rule: the age must be at least a millisecond")
		}
	case *adminpb.GcRule_Union_:
		out.Union, err = toRules(r.Union.Rules)
	case *adminpb.GcRule_Intersection_:
		out.Intersection, err = toRules(r.Intersection.Rules)
	}
	return out, err
}

func toRules(rules []*adminpb.GcRule) (out []schema.Rule, err error) {
	out = make([]schema.Rule, len(rules))
	for i, r := range rules {
		if out[i], err = toRule(r); err != nil {
			return nil, err
		}
	}
	return out, nil
}

func fromRule(r schema.Rule) *adminpb.GcRule {
	out := &adminpb.GcRule{}
	switch {
	case r.MaxVersions > 0:
		out.Rule = &adminpb.GcRule_MaxNumVersions{MaxNumVersions: int32(min(r.MaxVersions, math.MaxInt32))}
	case r.MaxAge > 0:
		out.Rule = &adminpb.GcRule_MaxAge{MaxAge: durationpb.New(r.MaxAge)}
	case len(r.Union) > 0:
		out.Rule = &adminpb.GcRule_Union_{Union: &adminpb.GcRule_Union{Rules: fromRules(r.Union)}}
	case len(r.Intersection) > 0:
		out.Rule = &adminpb.GcRule_Intersection_{Intersection: &adminpb.GcRule_Intersection{Rules: fromRules(r.Intersection)}}
	}
	return out
}

func fromRules(rules []schema.Rule) []*adminpb.GcRule {
	out := make([]*adminpb.GcRule, len(rules))
	for i, r := range rules {
		out[i] = fromRule(r)
	}
	return out
}

// FromTable shows t as a table of the given instance.
func FromTable(instance schema.Instance, t *schema.Table, view adminpb.Table_View) *adminpb.Table {
	out := &adminpb.Table{Name: TablePath{instance, t.Name}.String()}
	if view == adminpb.Table_SCHEMA_VIEW || view == adminpb.Table_FULL {
		out.Granularity, out.DeletionProtection = adminpb.Table_MILLIS, t.Protected
		if t.Backup != nil {
			info := InfoOf(FromBackup(ClusterPath{instance, clusterID}, t.Backup))
			out.RestoreInfo = &adminpb.RestoreInfo{
				SourceType: adminpb.RestoreSourceType_BACKUP, SourceInfo: &adminpb.RestoreInfo_BackupInfo{BackupInfo: info},
			}
		}
		out.ColumnFamilies = make(map[string]*adminpb.ColumnFamily, len(t.Families))
		for _, f := range t.Families {
			family := &adminpb.ColumnFamily{ValueType: fromType(f)}
			if !f.Rule.IsZero() {
				family.GcRule = fromRule(f.Rule)
			}
			out.ColumnFamilies[f.Name] = family
		}
	}
	if view == adminpb.Table_REPLICATION_VIEW || view == adminpb.Table_FULL {
		out.ClusterStates = map[string]*adminpb.Table_ClusterState{
			clusterID: {ReplicationState: adminpb.Table_ClusterState_READY},
		}
	}
	return out
}

// CheckView refuses the one view of a table that Tern cannot give.
func CheckView(view adminpb.Table_View) error {
	if view == adminpb.Table_ENCRYPTION_VIEW {
		return Unsupported("encryption, so there is no view of it")
	}
	return nil
}

// CheckListTables says what is wrong with a request for a page of tables.
func CheckListTables(req *adminpb.ListTablesRequest) error {
	if err := cmp.Or(CheckInstance(req.Parent), CheckView(req.View)); err != nil {
		return err
	}
	if req.PageSize < 0 {
		return invalid("the page size is %d: it cannot be negative", req.PageSize)
	}
	if req.PageToken != "" && schema.CheckTableName(req.PageToken) != nil {
		return invalid("bad page token %.64q: pass the one that came with the last page", req.PageToken)
	}
	return nil
}

// FromTables sorts tables, and returns the page of them that req asks for. A token
// is the last name given, so tables that come and go shift no others.
// A request for names that does not speak of pages gets them all. Any other page ends within what every client takes.
func FromTables(tables []schema.Table, req *adminpb.ListTablesRequest) *adminpb.ListTablesResponse {
	tables = slices.DeleteFunc(tables, func(t schema.Table) bool { return t.Name <= req.PageToken })
	slices.SortFunc(tables, func(a, b schema.Table) int { return strings.Compare(a.Name, b.Name) })
	page := new(adminpb.ListTablesResponse)
	namesOnly := req.View == adminpb.Table_VIEW_UNSPECIFIED || req.View == adminpb.Table_NAME_ONLY
	bytes, paged := 0, req.PageSize > 0 || req.PageToken != "" || !namesOnly
	for i := range tables {
		table := FromTable(schema.Instance(req.Parent), &tables[i], req.View)
		bytes += protowire.SizeTag(1) + protowire.SizeBytes(proto.Size(table))
		if i > 0 && (i == int(req.PageSize) || paged && bytes > maxPageBytes) {
			page.NextPageToken = tables[i-1].Name
			break
		}
		page.Tables = append(page.Tables, table)
	}
	return page
}

// ToDropped returns the rows to drop, or nil if the request asks for nothing.
func ToDropped(req *adminpb.DropRowRangeRequest) (*keys.Range, error) {
	switch target := req.Target.(type) {
	case *adminpb.DropRowRangeRequest_RowKeyPrefix:
		if err := schema.CheckRowKey(target.RowKeyPrefix); err != nil {
			return nil, invalid("bad prefix: %w", err)
		}
		return new(keys.Prefix(target.RowKeyPrefix)), nil
	case *adminpb.DropRowRangeRequest_DeleteAllDataFromTable:
		if !target.DeleteAllDataFromTable {
			return nil, nil
		}
		return &keys.Range{}, nil
	}
	return nil, invalid("no rows to drop were named: give a prefix, or ask for all of them")
}
