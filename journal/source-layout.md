# The source layout

`src/merge` held both the evidence records and the decision rules, and was easily taken for the engine's merge stages.
Planning code in `src/recovery` used the mount's tree reader, which depended on the job. "Phase", "claim", "chain", "fence"
and "settle" each had three to five meanings. The engine's redesign touches most of these files, so they moved first, with
no change in behavior.

| Question | Options | Choice |
|---|---|---|
| How the tree reader loses its dependency on the job | A null job monitor, as before; templates; a base class | `ViewResolver` shows the stored objects, and the mount derives `JobViewResolver`. It removed five null checks. |
| Namespaces | Keep the old ones across directories; one per directory | One per top-level directory, so that a qualified name gives its layer. `rules/common_names.h` imports the ten names that nearly every rule uses. |
| Stage names, JSON keys and stored object names | Rename now; rename with the new engine | With the new engine, which replaces most stages, so that users adapt once. |
| "Commit" | Three new words; one meaning | It has one meaning, the write that makes a unit take effect, and is qualified by its unit. |

Three files stay above their natural layer. `subtree_reader` reads the planner's scratch datasets, so it is not in `tree`.
`rank_registration` calls the precondition check, so it is not in `admin`. Publishers read the object locks and remove
the interlock, so those stay in `publish`.

The move was a script over the symbols of each header, run again on the latest commit. Its wrong guess was that an
unqualified name means the namespace's symbol: a template parameter, a member function and a local constant each had the
name of one. The compiler found all three. A rename that collides with a name in the same file would compile and shadow it,
so the script listed those for reading.
