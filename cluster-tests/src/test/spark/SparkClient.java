import java.util.stream.Collectors;
import org.apache.spark.sql.SparkSession;

/** Runs each line of the standard input as a Spark query, and prints one line with its rows or its error. */
public class SparkClient {
    public static void main(String[] arguments) {
        SparkSession spark = SparkSession.builder().getOrCreate();
        for (String sql = IO.readln(); sql != null; sql = IO.readln()) {
            try {
                IO.println(spark.sql(sql).collectAsList().stream()
                        .map(row -> row.mkString("|"))
                        .collect(Collectors.joining(";")));
            } catch (Exception error) {
                error.printStackTrace();
                IO.println(error.toString().replace('\n', ' '));
            }
        }
        spark.stop();
    }
}
