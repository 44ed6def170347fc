package workload

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
)

const maxExtendsDepth = 8

// Load reads and validates a workload file. An unknown key is an error. The key "extends" names a file in the
// same directory that supplies every top-level key that this file lacks.
func Load(path string) (*Workload, error) {
	fields, err := readFields(path, maxExtendsDepth)
	if err != nil {
		return nil, err
	}
	merged, err := json.Marshal(fields)
	if err != nil {
		return nil, err
	}
	workload, err := decodeWorkload(merged)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return workload, nil
}

func decodeWorkload(content []byte) (*Workload, error) {
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	workload := new(Workload)
	if err := decoder.Decode(workload); err != nil {
		return nil, err
	}
	return workload, workload.Validate()
}

func readFields(path string, remainingDepth int) (map[string]json.RawMessage, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(content, &fields); err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	extends, hasBase := fields["extends"]
	if !hasBase {
		return fields, nil
	}
	var baseName string
	if err := json.Unmarshal(extends, &baseName); err != nil {
		return nil, fmt.Errorf("workload %s: extends: %w", path, err)
	}
	if remainingDepth == 0 {
		return nil, fmt.Errorf("workload %s: extends is nested more than %d deep", path, maxExtendsDepth)
	}
	merged := map[string]json.RawMessage{}
	base, err := readFields(filepath.Join(filepath.Dir(path), baseName), remainingDepth-1)
	maps.Copy(merged, base)
	maps.Copy(merged, fields)
	delete(merged, "extends")
	return merged, err
}
